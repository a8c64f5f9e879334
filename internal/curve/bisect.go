package curve

// Bisect returns the items that fail a batched check, in their order. It returns an item only after that item has
// failed by itself.
func Bisect[T any](items []T, isValid func([]T) bool) []T {
	if len(items) == 0 || isValid(items) {
		return nil
	}
	if len(items) == 1 {
		return []T{items[0]}
	}
	return bisectInvalid(items, isValid)
}

// bisectInvalid searches two or more items that are known to fail together.
func bisectInvalid[T any](items []T, isValid func([]T) bool) []T {
	first, second := items[:len(items)/2], items[len(items)/2:]
	invalid := Bisect(first, isValid)
	if len(invalid) == 0 && len(second) > 1 {
		return bisectInvalid(second, isValid)
	}
	return append(invalid, Bisect(second, isValid)...)
}
