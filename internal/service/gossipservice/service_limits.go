package gossipservice

import (
	"maps"
	"time"

	"golang.org/x/time/rate"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
)

// peerLimiter is the CPU budget of one validator. It outlives the connections until it is full again, so that
// reconnecting does not refill it.
type peerLimiter struct {
	*rate.Limiter
	connectionCount int
}

// acquireLimiter returns the limiter of peer and counts one more connection. The caller holds the mutex.
func (s *Service) acquireLimiter(now time.Time, peer chain.ValidatorID) *peerLimiter {
	maps.DeleteFunc(s.limiters, func(_ chain.ValidatorID, limiter *peerLimiter) bool {
		return limiter.connectionCount == 0 && limiter.TokensAt(now) >= peerCostBurst
	})
	if s.limiters[peer] == nil {
		s.limiters[peer] = &peerLimiter{Limiter: rate.NewLimiter(peerCostPerSecond, peerCostBurst)}
	}
	s.limiters[peer].connectionCount++
	return s.limiters[peer]
}

// estimateCost returns the cost units of decoding and handling message, if all its records are new.
func (s *Service) estimateCost(message *gossip.Message, payloadSize int) int {
	lookupCount := len(message.Stamps) + len(message.Requests) + len(message.Outcomes)
	if len(message.Digests) > 0 {
		recordCount := s.RecordCount()
		for _, digest := range message.Digests {
			lookupCount += 1 + 2*digest.EstimateCount(recordCount)
		}
	}
	cost := frameCost + payloadSize/bytesPerCostUnit + lookupCount/lookupsPerCostUnit + len(message.Pushed) + len(message.Fetched) +
		len(message.CertificateRequests)*certificateCost
	if message.Certificate != nil {
		cost += certificateCost
	}
	if message.ProbeRequest != 0 {
		cost += probeCost
	}
	return min(cost, peerCostBurst)
}
