package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

const pollInterval = 250 * time.Millisecond

// startPolling requests each monitored path until the caller asks for the description of the slowest replies.
func (b *benchmark) startPolling(ctx context.Context) (describe func() string) {
	ctx, cancel := context.WithCancel(ctx)
	paths := []string{"/v1/status", "/v1/health", "/metrics"}
	descriptions := make([]string, len(paths))
	var pollers sync.WaitGroup
	for index, path := range paths {
		pollers.Go(func() {
			var slowest time.Duration
			count, failureCount := 0, 0
			for ; observer.Sleep(ctx, pollInterval) == nil; count++ {
				startedAt := time.Now()
				if b.requestPath(context.WithoutCancel(ctx), path) != nil {
					failureCount++
				}
				slowest = max(slowest, time.Since(startedAt))
			}
			descriptions[index] = fmt.Sprintf("%s %.2f (%d requests, %d failed)", path, slowest.Seconds(), count, failureCount)
		})
	}
	return func() string {
		cancel()
		pollers.Wait()
		return "; slowest replies: " + strings.Join(descriptions, ", ")
	}
}

func (b *benchmark) requestPath(ctx context.Context, path string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+b.member.APIAddress+path, nil)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+b.network.Token)
	response, err := b.client.HTTPClient.Do(request)
	if err != nil {
		return err
	}
	if _, err = io.Copy(io.Discard, response.Body); response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s has status %d, expected 200", path, response.StatusCode)
	}
	return errors.Join(err, response.Body.Close())
}
