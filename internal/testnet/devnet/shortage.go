package devnet

import (
	"context"
	"net/netip"

	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/measure/plan"
	"github.com/tuvara-chain/tuvara/internal/testnet/namespace"
)

// isSelected is true for percent of all indexes, evenly spaced.
func isSelected(index, percent int) bool { return (index+1)*percent/100 > index*percent/100 }

// applyShortage limits the links of the nodes that have a LinkMbit, and closes ports. Seeds keep theirs.
func applyShortage(ctx context.Context, shortage plan.Shortage, network *manifest.Manifest) error {
	var links []namespace.Link
	for _, node := range network.Nodes {
		if node.LinkMbit > 0 {
			links = append(links, namespace.Link{
				IP: netip.MustParseAddrPort(node.PeerAddress).Addr(), UploadMbit: shortage.UploadMbit, DownloadMbit: shortage.DownloadMbit,
			})
		}
	}
	if len(links) > 0 {
		if err := namespace.ShapeLinks(ctx, netip.PrefixFrom(links[0].IP, manifest.BlockPrefixLength).Masked(), links); err != nil {
			return err
		}
	}
	candidates := manifest.Subtract(network.Nodes, network.SelectSeeds())
	var closed []netip.AddrPort
	for _, node := range candidates[:min(len(candidates), len(network.Nodes)*shortage.ClosedPercent/100)] {
		closed = append(closed, netip.MustParseAddrPort(node.PeerAddress))
	}
	if len(closed) == 0 {
		return nil
	}
	return namespace.CloseInboundPorts(ctx, closed)
}
