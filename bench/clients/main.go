// Command clients times the light clients beside drand's, against a server on loopback. Run it in this directory, after
// `npm ci` in test/interop, and `npm ci && npx tsc` in clients/typescript.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strconv"
	"time"

	kyberbls "github.com/drand/kyber-bls12381"
	"github.com/drand/kyber/sign/tbls"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/internal/chaintest/proofs"
	"github.com/tuvara-chain/tuvara/lightclient"
)

const home proofs.Chain = "tuvara-bench"

const (
	handoverCount  = 1000
	iterationCount = 300
)

func main() {
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() error {
	first, round, handovers := home.GetKey(1), home.SignRound(1, 1), home.SignSuccession(1, handoverCount)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var reply any = round
		if afterEpoch, err := strconv.Atoi(request.FormValue("after")); err == nil {
			remaining := handovers[afterEpoch-1:]
			reply = map[string]any{"handovers": remaining[:min(len(remaining), api.MaxListedHandovers)]}
		}
		writer.Header().Set("Access-Control-Allow-Origin", "*")
		_ = json.NewEncoder(writer).Encode(reply)
	}))
	defer server.Close()

	// drand v2.1.8's VerifyBeacon makes this call.
	suite := kyberbls.NewBLS12381Suite()
	scheme, drandKey := tbls.NewThresholdSchemeOnG2(suite), suite.G1().Point()
	epochs := lightclient.NewVerifier(first)
	err := errors.Join(
		drandKey.UnmarshalBinary(first.GroupKey[:]),
		printDuration("drand's round", iterationCount, func() error {
			return scheme.VerifyRecovered(drandKey, beacon.RoundMessage(1), round.Signature[:])
		}),
		printDuration("round", iterationCount, func() error {
			_, err := epochs.VerifyRound(1, 1, round.Signature)
			return err
		}),
		printDuration("handover", iterationCount, func() error { return lightclient.NewVerifier(first).ApplyHandover(handovers[0]) }),
		printDuration("1,000 handovers", 1, func() error {
			_, err := lightclient.NewClient(server.URL, first).FetchEpoch(context.Background(), 1+handoverCount)
			return err
		}),
	)
	script := exec.Command("node", "measure.mjs", server.URL, first.String())
	script.Stdout, script.Stderr = os.Stdout, os.Stderr
	return errors.Join(err, script.Run())
}

func printDuration(name string, count int, operation func() error) error {
	startedAt := time.Now()
	for range count {
		if err := operation(); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	fmt.Printf("Go\t%s\t%.2f ms\n", name, time.Since(startedAt).Seconds()*1000/float64(count))
	return nil
}
