package api

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/verifier"
)

// MaxListedHandovers is the number of handovers after which a page ends, at the next change of the epoch.
const MaxListedHandovers = 256

type (
	// Handover is the statement of a committee that an epoch has replaced it.
	Handover = verifier.Handover
	// MessageSignature is a committee's signature of a message that the chain has released.
	MessageSignature = verifier.SignedMessage
)

// HandoversReply is the reply to GET /v1/handovers.
type HandoversReply struct {
	Handovers []Handover `json:"handovers"`
}

// MessageReply is the reply to PUT /v1/epochs/{epoch}/messages/{index}.
type MessageReply struct {
	// MessageHash is the SHA-256 of the message.
	MessageHash chain.Hash `json:"message_hash"`
}

func formatMessagePath(epoch, index uint64) string {
	return formatEpochPath(epoch, fmt.Sprintf("/messages/%d", index))
}

// GetHandover returns the handover to an epoch, without verifying it. It is ErrNotFound if the epoch has replaced none on
// this node, and ErrUnavailable while the signature is missing.
func (c *Client) GetHandover(ctx context.Context, epoch uint64) (Handover, error) {
	return getJSON[Handover](ctx, c, formatEpochPath(epoch, "/handover"))
}

// ListHandovers returns one page of the handovers to the epochs above afterEpoch, without verifying them. They ascend by
// Epoch, then by PreviousEpoch. The next page follows the last one's Epoch, and an empty page is the end.
func (c *Client) ListHandovers(ctx context.Context, afterEpoch uint64) ([]Handover, error) {
	reply, err := getJSON[HandoversReply](ctx, c, fmt.Sprintf("/v1/handovers?after=%d", afterEpoch))
	return reply.Handovers, err
}

// ReleaseMessage lets the node sign message as number index of an epoch. It is durable and idempotent. An unknown epoch is
// ErrNotFound. Another message for the same index is ErrConflict, and so is an epoch that is cancelled.
func (c *Client) ReleaseMessage(ctx context.Context, epoch, index uint64, message []byte) error {
	_, err := sendJSON(ctx, c, http.MethodPut, formatMessagePath(epoch, index), SignRequest{Message: message},
		func(reply MessageReply) bool { return reply.MessageHash == sha256.Sum256(message) })
	return err
}

// GetMessage returns the signature of a released message, without verifying it. It waits for one that is released to this
// node, and is then ErrUnavailable. Any other absent one is ErrNotFound.
func (c *Client) GetMessage(ctx context.Context, epoch, index uint64) (MessageSignature, error) {
	return getJSON[MessageSignature](ctx, c, formatMessagePath(epoch, index))
}
