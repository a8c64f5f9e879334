package namespace

import (
	"context"
	"fmt"
	"net/netip"
	"strings"
	"time"
)

const (
	linkRouter Host = "links"
	// linkRouterIP is the next hop of the shaped packets.
	linkRouterIP = "169.254.0.3"
	// routerQueueTime is the time in which a link drains its full queue.
	routerQueueTime = 200 * time.Millisecond
)

// Link is the access link of one loopback address. A rate of 0 is unlimited.
type Link struct {
	IP                       netip.Addr
	UploadMbit, DownloadMbit float64
}

// ShapeOwnDevice limits the upload of link with a tail-drop queue on the loopback device. Unlike with ShapeLinks, the
// sender's kernel sees each drop.
func ShapeOwnDevice(ctx context.Context, link Link) error {
	if err := Root.RunIP(ctx, "link set lo mtu 1500 gso_max_segs 1"); err != nil {
		return err
	}
	return Root.runTool(ctx, strings.Join(formatQueues("lo", "src", []Link{link}, func(link Link) float64 { return link.UploadMbit }), "\n"), "tc", "-batch", "-")
}

// ShapeLinks limits the traffic between the addresses of block, a loopback range, to the rates of links. Call it once.
//
// The packets leave for a router and return. A queue on the sender's own device would make the kernel slow the socket,
// whereas behind a router the sender sees only delay and loss. Uploads queue on the router, and downloads on their return.
func ShapeLinks(ctx context.Context, block netip.Prefix, links []Link) error {
	device := string(linkRouter)
	uploads := formatQueues("uplink", "src", links, func(link Link) float64 { return link.UploadMbit })
	downloads := append(formatQueues("downloads", "dst", links, func(link Link) float64 { return link.DownloadMbit }),
		"qdisc add dev "+device+" ingress",
		"filter add dev "+device+" parent ffff: protocol ip u32 match u32 0 0 action mirred egress redirect dev downloads")
	for _, step := range []func() error{
		mountHostDirectory,
		func() error { return Root.addChild(ctx, linkRouter) },
		func() error {
			return Root.assignIP(ctx, "add", linkRouter, "uplink", netip.MustParseAddr(linkRouterIP))
		},
		func() error { return linkRouter.RunIP(ctx, "address flush dev lo") },
		func() error { return linkRouter.enableForwarding(ctx) },
		func() error { return linkRouter.acceptLoopbackPackets(ctx, "uplink") },
		func() error { return Root.acceptLoopbackPackets(ctx, device) },
		func() error {
			return Root.RunIP(ctx, "link add downloads txqueuelen 10000 up type ifb",
				// A segmentation offload of 64 KiB would pass a thin link as one packet.
				"link set "+device+" gso_max_segs 2",
				"route add default via "+linkRouterIP+" dev "+device+" table 100",
				fmt.Sprintf("rule add priority 1 iif lo from %[1]s to %[1]s table 100", block),
				"rule add priority 2 table local", "rule delete priority 0")
		},
		func() error { return linkRouter.runTool(ctx, strings.Join(uploads, "\n"), "tc", "-batch", "-") },
		func() error { return Root.runTool(ctx, strings.Join(downloads, "\n"), "tc", "-batch", "-") },
	} {
		if err := step(); err != nil {
			return fmt.Errorf("shape the links: %w", err)
		}
	}
	return nil
}

// formatQueues returns the commands of tc(8) that give each limited link a queue on device. field is "src" or "dst".
func formatQueues(device, field string, links []Link, getMbit func(Link) float64) []string {
	commands := []string{"qdisc add dev " + device + " root handle 1: htb"}
	for index, link := range links {
		bitsPerSecond := getMbit(link) * 1e6
		if bitsPerSecond == 0 {
			continue
		}
		class := fmt.Sprintf("1:%x", index+1)
		commands = append(commands,
			fmt.Sprintf("class add dev %s parent 1: classid %s htb rate %.0fbit burst 16k quantum 1514", device, class, bitsPerSecond),
			fmt.Sprintf("qdisc add dev %s parent %s bfifo limit %.0f", device, class, bitsPerSecond/8*routerQueueTime.Seconds()),
			fmt.Sprintf("filter add dev %s parent 1: protocol ip prio 1 u32 match ip %s %s/32 flowid %s", device, field, link.IP, class))
	}
	return commands
}

// acceptLoopbackPackets lets device carry packets whose addresses are loopback ones, or the host's own.
func (h Host) acceptLoopbackPackets(ctx context.Context, device string) error {
	const directory = "/proc/sys/net/ipv4/conf/"
	if err := h.runTool(ctx, "1", "tee", directory+device+"/route_localnet", directory+device+"/accept_local"); err != nil {
		return err
	}
	return h.runTool(ctx, "0", "tee", directory+device+"/rp_filter", directory+"all/rp_filter", directory+device+"/send_redirects", directory+"all/send_redirects")
}

// CloseInboundPorts silently drops the connection requests to addresses, which are IPv4 ones. Heal undoes it.
func CloseInboundPorts(ctx context.Context, addresses []netip.AddrPort) error {
	var elements []string
	for _, address := range addresses {
		elements = append(elements, fmt.Sprint(address.Addr(), " . ", address.Port()))
	}
	return Root.SetInputRules(ctx, "tcp flags & (syn | ack) == syn ip daddr . tcp dport { "+strings.Join(elements, ", ")+" } drop")
}
