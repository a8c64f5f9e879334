package main

import (
	"fmt"
	"io"
	"math/big"
	"os"
	"text/tabwriter"
	"time"

	"github.com/tuvara-chain/tuvara/internal/seats"
)

// stakesFile is the value of --stakes.
type stakesFile struct {
	path   string
	stakes []*big.Int
}

// UnmarshalText reads the file at path.
func (f *stakesFile) UnmarshalText(path []byte) error {
	f.path = string(path)
	file, err := os.Open(f.path)
	if err != nil {
		return err
	}
	defer file.Close()
	if f.stakes, err = seats.ReadStakes(file); err != nil {
		return fmt.Errorf("stakes %q: %w", f.path, err)
	}
	return nil
}

type seatsCommand struct {
	Stakes      stakesFile    `required:"" placeholder:"FILE" help:"File with one stake per line, as whole numbers in any one unit."`
	TotalWeight int           `required:"" placeholder:"N" help:"Seats to draw."`
	Fraction    []float64     `default:"0.1,0.2,0.25,0.3" help:"Fractions of the stake that a coalition holds."`
	Burn        time.Duration `default:"${default_burn}" help:"CPU time per dealing."`
}

func (c *seatsCommand) Run(stdout io.Writer) error {
	for _, fraction := range c.Fraction {
		if isInRange := fraction > 0 && fraction < 1; !isInRange {
			return fmt.Errorf("--fraction is %g, expected above 0 and below 1, such as 0.25", fraction)
		}
	}
	if c.Burn < 0 || c.Burn > time.Hour {
		return fmt.Errorf("--burn is %s, expected 0s to 1h", c.Burn)
	}
	stakes := c.Stakes.stakes
	estimate, err := seats.NewEstimate(stakes, c.TotalWeight)
	if err != nil {
		return fmt.Errorf("stakes %q: %w", c.Stakes.path, err)
	}

	table := tabwriter.NewWriter(stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%d validators, total weight %d, f = %d, t = %d\n", len(stakes), c.TotalWeight, estimate.FaultLimit, estimate.Threshold)
	fmt.Fprintf(table, "expected members: %.1f\n", estimate.MemberCount)
	fmt.Fprintf(table, "chance that a draw is refused for a weight above f: at most %s\n", formatChance(estimate.RefusalChance))
	fmt.Fprint(table, "\nDEALERS\tDEALINGS\tBURN PER MEMBER\tDEALINGS RECEIVED PER MEMBER\n")
	for _, row := range []struct {
		name  string
		count float64
	}{{"all", estimate.MemberCount}, {"threshold", estimate.ThresholdDealerCount}} {
		burn := time.Duration(row.count * float64(c.Burn)).Round(100 * time.Millisecond)
		fmt.Fprintf(table, "%s\t%.1f\t%s\t%.2f MB\n", row.name, row.count, burn, row.count*float64(estimate.DealingSize)/1e6)
	}
	fmt.Fprint(table, "\nchance per epoch for a coalition that splits its stake, beside these validators (and beside any):\n")
	fmt.Fprint(table, "STAKE\tEXCEEDS f\tREACHES t\n")
	for _, fraction := range c.Fraction {
		fmt.Fprintf(table, "%.4g%%", 100*fraction)
		for _, weight := range []int{estimate.FaultLimit + 1, estimate.Threshold} {
			fmt.Fprintf(table, "\t%s (%s)", formatChance(estimate.ComputeCoalitionChance(fraction, weight)), formatChance(estimate.ComputeChanceBound(fraction, weight)))
		}
		fmt.Fprintln(table)
	}
	return table.Flush()
}

func formatChance(chance float64) string { return fmt.Sprintf("%.2g", chance) }
