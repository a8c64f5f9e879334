package ceremony

// isWhole is false for a version 3 dealing of which this member holds only its own part.
func (p *parameters) isWhole(message *Message) bool {
	return message.Kind != KindDealing || !p.hasDealingDigests() || len(message.Body) == p.session.DealingSize()
}
