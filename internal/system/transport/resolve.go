package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
)

// resolutionDelay is how long ResolveAddress waits for the second family once it has targets of the first.
const resolutionDelay = 3 * time.Second

// lookup finds the permitted targets of an IP, or of a name in one family. targets and err are set before done closes.
// Names are resolved on every dial, and the checked IPs are the ones dialed, so a second DNS answer cannot bypass the check.
type lookup struct {
	done    chan struct{}
	targets []netip.AddrPort
	err     error
}

// startLookups asks for each family of a name separately, because some name servers answer one late or never. stop
// returns when all lookups are done.
func (t *Transport) startLookups(ctx context.Context, address string) (lookups []*lookup, stop func()) {
	families := []string{"ip6", "ip4"}
	if _, err := netip.ParseAddrPort(address); err == nil {
		families = families[:1] // An IP ignores it.
	}
	ctx, cancel := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	for _, family := range families {
		started := &lookup{done: make(chan struct{})}
		lookups = append(lookups, started)
		tasks.Go(func() {
			defer close(started.done)
			started.targets, started.err = t.resolveTargets(ctx, family, address)
		})
	}
	return lookups, func() {
		cancel()
		tasks.Wait()
	}
}

func (l *lookup) waitForTargets(ctx context.Context) []netip.AddrPort {
	select {
	case <-l.done:
		return l.targets
	case <-ctx.Done():
		return nil
	}
}

// joinLookupErrors returns nil if any of the finished lookups has a target.
func joinLookupErrors(lookups []*lookup) (err error) {
	for _, finished := range lookups {
		if finished.err == nil {
			return nil
		}
		if err == nil || err.Error() != finished.err.Error() {
			err = errors.Join(err, finished.err)
		}
	}
	return err
}

// ResolveAddress returns the permitted targets of HOST:PORT, alternating between the families.
func (t *Transport) ResolveAddress(ctx context.Context, address string) (targets []netip.AddrPort, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	lookups, stopLookups := t.startLookups(ctx, address)
	var waits sync.WaitGroup
	for _, family := range lookups {
		waits.Go(func() {
			if len(family.waitForTargets(ctx)) > 0 {
				time.AfterFunc(resolutionDelay, cancel)
			}
		})
	}
	waits.Wait()
	stopLookups()
	for index := range maxIPsPerFamily {
		for _, family := range lookups {
			if index < len(family.targets) {
				targets = append(targets, family.targets[index])
			}
		}
	}
	return targets, joinLookupErrors(lookups)
}

func (t *Transport) resolveTargets(ctx context.Context, family, address string) (targets []netip.AddrPort, err error) {
	host, portText, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil {
		return nil, fmt.Errorf("port: %w", err)
	}
	literal, err := netip.ParseAddr(host)
	ips := []netip.Addr{literal}
	if err != nil {
		ips, err = t.lookUpName(ctx, family, host)
	}
	if err == nil && !t.config.AllowPrivateAddresses {
		ips, err = t.selectPublicIPs(ctx, host, ips)
	}
	if err != nil {
		return nil, err
	}
	for _, ip := range ips[:min(len(ips), maxIPsPerFamily)] {
		targets = append(targets, netip.AddrPortFrom(ip.Unmap(), uint16(port)))
	}
	return targets, nil
}

func (t *Transport) selectPublicIPs(ctx context.Context, host string, ips []netip.Addr) ([]netip.Addr, error) {
	prefixes := t.findPrefixesForCheck(ctx, host, ips)
	public := slices.DeleteFunc(slices.Clone(ips), func(ip netip.Addr) bool { return !chain.IsPublicIP(extractNAT64Target(ip.Unmap(), prefixes...)) })
	if len(public) == 0 {
		return nil, fmt.Errorf("%w: %v", ErrPrivateAddress, ips)
	}
	return public, nil
}

// lookUpName makes every lookup that a peer can cause.
func (t *Transport) lookUpName(ctx context.Context, family, name string) ([]netip.Addr, error) {
	if t.config.Proxy != nil {
		return nil, ErrResolvedByProxy
	}
	ctx, cancel := t.startTimeout(ctx, LookupTimeout)
	defer cancel()
	ips, err := t.config.Network.LookupIP(ctx, family, name)
	if err == nil || isNameMissing(err) {
		return ips, err
	}
	if ctx.Err() != nil {
		err = fmt.Errorf("lookup %s: %w", name, context.Cause(ctx))
	}
	return nil, fmt.Errorf("name servers gave no answer: %w", err)
}
