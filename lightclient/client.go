package lightclient

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"strings"
	"time"

	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/verifier"
)

// maxReplySize is eight times a page of handovers.
const maxReplySize = 1 << 20

// StatusError is a reply with a status other than 200. With 404 and 503 a later request can succeed.
type StatusError struct {
	StatusCode int
	Body       string
}

func (e *StatusError) Error() string {
	return fmt.Sprintf("HTTP status %d: %.200q", e.StatusCode, e.Body)
}

// Round is a verified round.
type Round struct {
	Epoch, Round uint64
	// Time is the due time by the signed handover. It is zero in a chain-paced epoch, and in the first trusted one.
	Time       time.Time
	Randomness chain.Hash
	Signature  beacon.Signature
}

// Client reads from a node or follower, which it does not trust, and fetches the handovers that it needs. It is safe for
// concurrent use. A call waits for its reply until its context ends.
type Client struct {
	*Verifier
	// HTTPClient sends the requests. It may be replaced before the first call.
	HTTPClient *http.Client

	baseURL    string
	firstEpoch uint64
}

// NewClient returns a client for the server at address, which is HOST:PORT or a URL.
func NewClient(address string, first TrustedKey) *Client {
	if !strings.Contains(address, "://") {
		address = "http://" + address
	}
	return &Client{Verifier: NewVerifier(first), HTTPClient: http.DefaultClient, baseURL: strings.TrimRight(address, "/"), firstEpoch: first.Epoch}
}

// FetchLatestRound returns the round that the server calls its newest. It can be any older one: check its Time.
// For a moment after an epoch's start, a node has no handover to it, and the error is [ErrUntrustedEpoch].
func (c *Client) FetchLatestRound(ctx context.Context) (Round, error) {
	var reply struct {
		Epoch, Round uint64
		Signature    beacon.Signature
	}
	if err := c.fetchJSON(ctx, "/v1/beacon/latest", &reply); err != nil {
		return Round{}, err
	}
	return c.verifyFetchedRound(ctx, reply.Epoch, reply.Round, reply.Signature)
}

// FetchRound returns one round, from 1, of an epoch.
func (c *Client) FetchRound(ctx context.Context, epoch, round uint64) (Round, error) {
	var reply struct{ Signature beacon.Signature }
	if err := c.fetchJSON(ctx, fmt.Sprintf("/v1/epochs/%d/beacon/public/%d", epoch, round), &reply); err != nil {
		return Round{}, err
	}
	return c.verifyFetchedRound(ctx, epoch, round, reply.Signature)
}

func (c *Client) verifyFetchedRound(ctx context.Context, epoch, round uint64, signature beacon.Signature) (Round, error) {
	trusted, err := c.FetchEpoch(ctx, epoch)
	if err != nil {
		return Round{}, err
	}
	randomness, err := c.VerifyRound(epoch, round, signature)
	if err != nil {
		return Round{}, err
	}
	verified := Round{Epoch: epoch, Round: round, Randomness: randomness, Signature: signature}
	if trusted.BeaconPeriod > 0 {
		verified.Time = beacon.Schedule{Start: trusted.Start, Period: time.Duration(trusted.BeaconPeriod)}.GetDueTime(round)
	}
	return verified, nil
}

// FetchMessage returns the verified signature of the message with that index. Compare its MessageHash with the SHA-256 of
// the message.
func (c *Client) FetchMessage(ctx context.Context, epoch, index uint64) (verifier.SignedMessage, error) {
	var message verifier.SignedMessage
	if err := c.fetchJSON(ctx, fmt.Sprintf("/v1/epochs/%d/messages/%d", epoch, index), &message); err != nil {
		return verifier.SignedMessage{}, err
	}
	message.Epoch, message.Index = epoch, index
	_, err := c.FetchEpoch(ctx, epoch)
	if err == nil {
		err = c.VerifyMessage(message)
	}
	if err != nil {
		return verifier.SignedMessage{}, err
	}
	return message, nil
}

// FetchEpoch returns a trusted epoch. If it is not trusted yet, it first follows the handovers up to it.
func (c *Client) FetchEpoch(ctx context.Context, epoch uint64) (Epoch, error) {
	// A handover can appear after those to later epochs, so the second pass reads the list from its start.
	for _, afterEpoch := range []uint64{c.GetLatestEpoch().Epoch, c.firstEpoch} {
		if trusted, err := c.GetEpoch(epoch); err == nil {
			return trusted, nil
		}
		if _, err := c.followPages(ctx, afterEpoch, epoch); err != nil {
			return Epoch{}, err
		}
	}
	return c.GetEpoch(epoch)
}

// FollowHandovers applies the server's handovers to the epochs above the latest trusted one. It returns those that added an
// epoch, in their order, also with an error.
func (c *Client) FollowHandovers(ctx context.Context) ([]verifier.Handover, error) {
	return c.followPages(ctx, c.GetLatestEpoch().Epoch, math.MaxUint64)
}

// followPages stops at a page without a later trusted epoch, so that a server needs valid signatures to prolong the call.
func (c *Client) followPages(ctx context.Context, afterEpoch, lastEpoch uint64) (applied []verifier.Handover, err error) {
	for afterEpoch < lastEpoch {
		var page struct{ Handovers []verifier.Handover }
		if err := c.fetchJSON(ctx, fmt.Sprintf("/v1/handovers?after=%d", afterEpoch), &page); err != nil {
			return applied, err
		}
		pageStart := afterEpoch
		for _, handover := range page.Handovers {
			if _, err := c.GetEpoch(handover.Epoch); err != nil {
				err = c.ApplyHandover(handover)
				// The server can list a branch that the first trusted epoch is not on.
				if errors.Is(err, ErrUntrustedEpoch) || errors.Is(err, ErrExpiredEpoch) {
					continue
				}
				if err != nil {
					return applied, err
				}
				applied = append(applied, handover)
			}
			afterEpoch = max(afterEpoch, handover.Epoch)
		}
		if afterEpoch == pageStart {
			break
		}
	}
	return applied, nil
}

func (c *Client) fetchJSON(ctx context.Context, path string, reply any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.baseURL+path, nil)
	if err != nil {
		return err
	}
	response, err := c.HTTPClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxReplySize+1))
	switch {
	case err != nil:
	case len(body) > maxReplySize:
		err = fmt.Errorf("reply exceeds %d bytes", maxReplySize)
	case response.StatusCode != http.StatusOK:
		err = &StatusError{StatusCode: response.StatusCode, Body: string(body)}
	default:
		err = json.Unmarshal(body, reply)
	}
	if err != nil {
		return fmt.Errorf("GET %s: %w", request.URL.Redacted(), err)
	}
	return nil
}
