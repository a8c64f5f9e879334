package curve

// additionBatch adds affine points with one shared inversion, for 6 field multiplications each instead of the 11 of a
// mixed addition. It is exact for all points of the curve.
type additionBatch[C Coordinate] struct {
	field   *Field[C]
	pending []pendingAddition[C]
	// product is the product of the pending denominators.
	product, slope, x C
}

type pendingAddition[C Coordinate] struct {
	target *Affine[C]
	// numerator is the slope's, multiplied by all earlier denominators.
	sourceX, numerator, denominator C
}

// add schedules target += source. target must not be used again before flush; source may be.
func (b *additionBatch[C]) add(target, source *Affine[C]) {
	var zero C // No point has y = 0, because both curves have an odd order.
	switch {
	case source.Y == zero:
		return
	case target.Y == zero:
		*target = *source
		return
	case target.X == source.X && target.Y != source.Y:
		*target = Affine[C]{}
		return
	}
	field := b.field
	if len(b.pending) == 0 {
		b.product = field.One
	}
	b.pending = append(b.pending, pendingAddition[C]{})
	next := &b.pending[len(b.pending)-1]
	next.target, next.sourceX = target, source.X
	if target.X == source.X {
		field.Multiply(&b.x, &source.X, &source.X)
		field.Add(&next.numerator, &b.x, &b.x)
		field.Add(&next.numerator, &next.numerator, &b.x)
		field.Add(&next.denominator, &source.Y, &source.Y)
	} else {
		field.Subtract(&next.numerator, &source.Y, &target.Y)
		field.Subtract(&next.denominator, &source.X, &target.X)
	}
	field.Multiply(&next.numerator, &next.numerator, &b.product)
	field.Multiply(&b.product, &b.product, &next.denominator)
}

// flush performs the scheduled additions.
func (b *additionBatch[C]) flush() {
	if len(b.pending) == 0 {
		return
	}
	field := b.field
	field.Invert(&b.product, &b.product)
	for index := len(b.pending) - 1; index >= 0; index-- {
		next := &b.pending[index]
		target := next.target
		field.Multiply(&b.slope, &b.product, &next.numerator)
		field.Multiply(&b.product, &b.product, &next.denominator)
		field.Multiply(&b.x, &b.slope, &b.slope)
		field.Subtract(&b.x, &b.x, &next.sourceX)
		field.Subtract(&b.x, &b.x, &target.X)
		field.Subtract(&target.X, &target.X, &b.x)
		field.Multiply(&b.slope, &b.slope, &target.X)
		field.Subtract(&target.Y, &b.slope, &target.Y)
		target.X = b.x
	}
	b.pending = b.pending[:0]
}
