package budget

// deficitHeap is a heap.Interface whose first account has the smallest deficit. It maintains account.heapIndex.
type deficitHeap []*account

func (h deficitHeap) Len() int { return len(h) }

func (h deficitHeap) Less(i, j int) bool { return h[i].repaidAt < h[j].repaidAt }

func (h deficitHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex = i
	h[j].heapIndex = j
}

func (h *deficitHeap) Push(value any) {
	pushed := value.(*account)
	pushed.heapIndex = len(*h)
	*h = append(*h, pushed)
}

func (h *deficitHeap) Pop() any {
	lastIndex := len(*h) - 1
	popped := (*h)[lastIndex]
	popped.heapIndex = notThrottled
	(*h)[lastIndex] = nil
	*h = (*h)[:lastIndex]
	return popped
}
