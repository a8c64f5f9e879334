package namespace

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"sync"
)

const (
	// hostDirectory is where ip(8) keeps its named namespaces.
	hostDirectory = "/run/netns"
	// gatewayIPv6 is the next hop towards Root on every link.
	gatewayIPv6 = "fe80::1"

	// PrivateIPv4 is the address of every host behind a NAT.
	PrivateIPv4 = "192.168.0.2"
	// PrivateIPv6 is its other address.
	PrivateIPv6 = "fd00::2"

	routerChains = `chain prerouting {
type nat hook prerouting priority dstnat;
iifname "uplink" meta l4proto tcp dnat ip to ` + PrivateIPv4 + `
iifname "uplink" meta l4proto tcp dnat ip6 to ` + PrivateIPv6 + `
}
chain postrouting {
type nat hook postrouting priority srcnat;
oifname "uplink" meta l4proto tcp masquerade
}`
)

// mountHostDirectory hides the machine's own named namespaces, and lets an ordinary user create some.
var mountHostDirectory = sync.OnceValue(func() error { return MountSmallDisk("/run", 1<<20) })

// AddLocalRange makes every address of prefix local to Root, so that processes there can listen on public IPs.
func AddLocalRange(ctx context.Context, prefix netip.Prefix) error {
	if err := Root.runTool(ctx, "1", "tee", "/proc/sys/net/ipv6/ip_nonlocal_bind"); err != nil {
		return err
	}
	return Root.RunIP(ctx, fmt.Sprintf("route replace local %s dev lo", prefix))
}

// NAT is a host behind its own router, which masquerades its connections and forwards every TCP port to it.
type NAT struct {
	// Host has only private addresses. Its processes listen on all interfaces.
	Host, Router Host
	// ManagementIP reaches Host from Root, whatever the public IP is.
	ManagementIP netip.Addr

	publicIP netip.Addr
}

// AddNAT creates a NAT with an IPv4 or IPv6 publicIP outside every local range. index is unique and below 62,500.
func AddNAT(ctx context.Context, index int, publicIP netip.Addr) (*NAT, error) {
	n := &NAT{
		Host: Host(fmt.Sprint("host", index)), Router: Host(fmt.Sprint("router", index)),
		ManagementIP: netip.AddrFrom4([4]byte{172, 31, byte(index / 250), byte(index%250 + 1)}),
	}
	for _, step := range []func() error{
		mountHostDirectory,
		func() error { return Root.addChild(ctx, n.Router) },
		func() error { return n.Router.addChild(ctx, n.Host) },
		func() error { return n.Router.assignIP(ctx, "add", n.Host, "uplink", netip.MustParseAddr(PrivateIPv4)) },
		func() error { return n.Router.assignIP(ctx, "add", n.Host, "uplink", netip.MustParseAddr(PrivateIPv6)) },
		// On the uplink, the masquerade rule could select the management IP.
		func() error { return Root.assignIP(ctx, "add", n.Router, "lo", n.ManagementIP) },
		func() error { return errors.Join(Root.enableForwarding(ctx), n.Router.enableForwarding(ctx)) },
		func() error { return n.Router.SetRules(ctx, routerChains) },
		func() error { return n.SetPublicIP(ctx, publicIP) },
	} {
		if err := step(); err != nil {
			return nil, fmt.Errorf("create NAT %d: %w", index, err)
		}
	}
	return n, nil
}

// SetPublicIP replaces the router's public IP with one that it has not had. Neither Host nor its peers are told.
func (n *NAT) SetPublicIP(ctx context.Context, ip netip.Addr) error {
	previous := n.publicIP
	n.publicIP = ip
	// The new address comes first, because the kernel deletes a device's routes with its last address.
	if err := Root.assignIP(ctx, "add", n.Router, "uplink", ip); err != nil || !previous.IsValid() {
		return err
	}
	if err := Root.assignIP(ctx, "delete", n.Router, "uplink", previous); err != nil {
		return err
	}
	// Packets to the previous IP go to a link-layer address that nobody has, so their senders get no error.
	return Root.RunIP(ctx, fmt.Sprintf("route add %s dev %s", previous, n.Router),
		fmt.Sprintf("neighbour replace %s lladdr 02:00:00:00:00:01 dev %s", previous, n.Router))
}

// addChild creates child, with default routes over a link to h. The link is named after child on h, and uplink on child.
func (h Host) addChild(ctx context.Context, child Host) error {
	device, gatewayIPv4 := " dev "+string(child), "169.254.0.1"
	if h != Root {
		gatewayIPv4 = "169.254.0.2" // A router would drop packets from Root that have its own address as their source.
	}
	if err := h.RunIP(ctx, "netns add "+string(child), "link add"+device+" type veth peer name uplink netns "+string(child),
		"address add "+gatewayIPv4+device, "address add "+gatewayIPv6+"/64 nodad"+device, "link set up"+device); err != nil {
		return err
	}
	return child.RunIP(ctx, "link set lo up", "address add fe80::2/64 nodad dev uplink", "link set uplink up",
		"route add default via "+gatewayIPv4+" dev uplink onlink", "route add ::/0 via "+gatewayIPv6+" dev uplink")
}

// assignIP adds or deletes an address on a device of child, together with h's route to it.
func (h Host) assignIP(ctx context.Context, operation string, child Host, device string, ip netip.Addr) error {
	if err := child.RunIP(ctx, fmt.Sprintf("address %s %s dev %s nodad", operation, ip, device)); err != nil {
		return err
	}
	return h.RunIP(ctx, fmt.Sprintf("route %s %s dev %s", operation, ip, child))
}

func (h Host) enableForwarding(ctx context.Context) error {
	return h.runTool(ctx, "1", "tee", "/proc/sys/net/ipv4/ip_forward", "/proc/sys/net/ipv6/conf/all/forwarding")
}
