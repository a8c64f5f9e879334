package curve

// For the tests that import package secret, which imports this package.
var (
	AddPoints         = addPoints
	DrawSubgroupPoint = drawSubgroupPoint
	DrawTorsionPoint  = drawTorsionPoint
)
