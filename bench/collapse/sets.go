package main

import (
	"iter"
	"math/bits"
)

const maxMemberCount = 1024

type memberSet [maxMemberCount / 64]uint64

func (s *memberSet) add(member int)           { s[member/64] |= 1 << (member % 64) }
func (s *memberSet) remove(member int)        { s[member/64] &^= 1 << (member % 64) }
func (s *memberSet) contains(member int) bool { return s[member/64]&(1<<(member%64)) != 0 }

func (s *memberSet) subtract(other *memberSet) {
	for index := range s {
		s[index] &^= other[index]
	}
}

func (s *memberSet) countMembers() (count int) {
	for _, word := range s {
		count += bits.OnesCount64(word)
	}
	return count
}

func (s *memberSet) listMembers() iter.Seq[int] {
	return func(yield func(int) bool) {
		for index, word := range s {
			for ; word != 0; word &= word - 1 {
				if !yield(64*index + bits.TrailingZeros64(word)) {
					return
				}
			}
		}
	}
}

// The steps of a ceremony of protocol version 2. Each member signs one message in each.
const (
	stepDealing = iota
	stepFirstPrevote
	stepFirstPrecommit
	stepReport
	stepSecondPrevote
	stepSecondPrecommit
	stepConfirmation
	stepCount
)

// messageSet holds the authors by step.
type messageSet [stepCount]memberSet

func (s *messageSet) subtract(other *messageSet) {
	for step := range s {
		s[step].subtract(&other[step])
	}
}

type messageID struct{ step, author int }

// takeMessages removes and returns up to limit messages that are not in excluded.
func (s *messageSet) takeMessages(limit int, excluded *messageSet) (taken []messageID) {
	for step, authors := range s {
		authors.subtract(&excluded[step])
		for author := range authors.listMembers() {
			if len(taken) == limit {
				return taken
			}
			s[step].remove(author)
			taken = append(taken, messageID{step, author})
		}
	}
	return taken
}
