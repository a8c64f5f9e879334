package chain

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

func (c *Certificate) hasDealerLists() bool { return len(c.Qualified)+len(c.Disqualified) > 0 }

// validateDealerLists requires two ascending, disjoint lists of share indexes.
func (c *Certificate) validateDealerLists() error {
	if err := cmp.Or(
		validateShareIndexes("qualified", c.Qualified),
		validateShareIndexes("disqualified", c.Disqualified),
	); err != nil {
		return err
	}
	if c.hasDealerLists() && len(c.Qualified) == 0 {
		return errors.New("qualified is empty, but a key needs a dealer")
	}
	for _, index := range c.Disqualified {
		if _, isQualified := slices.BinarySearch(c.Qualified, index); isQualified {
			return fmt.Errorf("share_index %d is both qualified and disqualified", index)
		}
	}
	return nil
}

// verifyDealerLists checks the lists of a success certificate against the announcement.
func (c *Certificate) verifyDealerLists(announcement *Announcement) error {
	if announcement.ProtocolVersion == ProtocolVersion {
		if c.hasDealerLists() {
			return fmt.Errorf("protocol_version %d allows neither qualified nor disqualified", ProtocolVersion)
		}
		return nil
	}
	dealers, err := announcement.FindPositions(slices.Concat(c.Qualified, c.Disqualified))
	if err != nil {
		return fmt.Errorf("qualified or disqualified has %w", err)
	}
	weight := announcement.SumWeights(dealers)
	if announcement.Dealers != DealersThreshold {
		if weight < announcement.Quorum() {
			return fmt.Errorf("qualified and disqualified have %d entries of weight %d, expected at least the quorum %d", len(dealers), weight, announcement.Quorum())
		}
		return nil
	}
	if weight < announcement.Threshold {
		return fmt.Errorf("qualified and disqualified have weight %d, expected at least the threshold %d", weight, announcement.Threshold)
	}
	asked := announcement.ListAskedDealers(c.CeremonyID, dealers)
	if remainder := weight - announcement.Weight(asked[len(asked)-1]); remainder >= announcement.Threshold {
		return fmt.Errorf("qualified and disqualified have weight %d without their lowest-ranked dealer, expected less than the threshold %d",
			remainder, announcement.Threshold)
	}
	return nil
}

// encodeDealerLists returns each list's length and then its entries, all as big-endian 16-bit integers.
func (c *Certificate) encodeDealerLists() []byte {
	var data []byte
	for _, list := range [][]int{c.Qualified, c.Disqualified} {
		data = binary.BigEndian.AppendUint16(data, uint16(len(list)))
		for _, index := range list {
			data = binary.BigEndian.AppendUint16(data, uint16(index))
		}
	}
	return data
}

// decodeDealerLists reads the result of encodeDealerLists from the start of data, and returns its size.
func (c *Certificate) decodeDealerLists(data []byte) (size int, err error) {
	for _, list := range []*[]int{&c.Qualified, &c.Disqualified} {
		start := size + shareIndexSize
		end := start
		if start <= len(data) {
			end += int(binary.BigEndian.Uint16(data[size:])) * shareIndexSize
		}
		if end > len(data) {
			return 0, fmt.Errorf("certificate has %d bytes after its header, expected at least %d for the dealers' lists", len(data), end)
		}
		for entry := range slices.Chunk(data[start:end], shareIndexSize) {
			*list = append(*list, int(binary.BigEndian.Uint16(entry)))
		}
		size = end
	}
	if !c.hasDealerLists() {
		return 0, fmt.Errorf("certificate has format version %d, but no qualified dealer", binaryFormatWithDealers)
	}
	return size, nil
}
