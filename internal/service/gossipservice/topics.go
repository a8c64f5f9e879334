package gossipservice

import (
	"maps"
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
)

// Link describes a gossip link. A peer can have several.
type Link struct {
	ID   gossip.LinkID
	Peer chain.ValidatorID
	// IsOutbound is true if this node chose the peer. IsTree is true if the link is in the push tree now.
	IsOutbound, IsTree bool
}

// TopicHandler receives the events of one topic. The calls for one link are ordered, those for different links are
// concurrent, and none holds a lock of the Service. A call that blocks delays the link's later frames.
type TopicHandler interface {
	HandleLinkOpened(link Link)
	HandleLinkClosed(link Link)
	HandlePayload(link Link, payload []byte)
}

// RegisterTopic sets the handler of topic. Call it before Run.
func (s *Service) RegisterTopic(topic gossip.Topic, handler TopicHandler) { s.topics[topic] = handler }

// SendTopic queues payload on link id without blocking. It does nothing if the link is closed.
func (s *Service) SendTopic(id gossip.LinkID, topic gossip.Topic, payload []byte) {
	s.sendMessage(id, &gossip.Message{Topic: topic, TopicPayload: payload})
}

// ListLinks returns the open links, oldest first.
func (s *Service) ListLinks() (links []Link) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, id := range slices.Sorted(maps.Keys(s.links)) {
		links = append(links, s.describeLink(s.links[id].LinkInfo))
	}
	return links
}

// findTopicLink returns false if the link is closed.
func (s *Service) findTopicLink(info gossip.LinkInfo) (Link, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, isOpen := s.links[info.ID]
	return s.describeLink(info), isOpen
}

func (s *Service) describeLink(info gossip.LinkInfo) Link {
	return Link{ID: info.ID, Peer: info.Peer, IsOutbound: info.IsOutbound, IsTree: s.machine.IsTreeLink(info.ID)}
}
