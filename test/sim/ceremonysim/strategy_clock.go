package ceremonysim

// lyingClock tells peers a time of day far from the true one, to move their median.
var lyingClock = strategy{"lying_clock", func(a attack) {
	a.markReached(a.path)
	a.clockError = drawElement(a.Scheduler, clockError, clockError, -clockError)
}}
