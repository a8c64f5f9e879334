package seats

import (
	"errors"
	"fmt"
	"io"
	"math/big"
	"regexp"
	"slices"
	"strings"
	"unicode"

	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/tuvara-chain/tuvara/chain"
)

var (
	lineEnd = regexp.MustCompile(`\r*\n|\r`)
	// header needs a known word, so that a missing first stake such as NaN is not skipped.
	header = regexp.MustCompile(`(?i)^\D*(stake|amount|balance|power|token|weight|lamport)\D*$`)
	// comment does not match a spreadsheet's errors, such as #N/A and #DIV/0!.
	comment = regexp.MustCompile(`#($|\s.*|[^!?/]*$)`)
	// plainNumber also matches a spreadsheet's 1200.00 and 1.2E+03.
	plainNumber   = regexp.MustCompile(`^\+?\d+([.,]\d+)?([eE]\+?\d{1,2})?$`)
	groupedNumber = regexp.MustCompile(`^\+?[1-9]\d{0,2}([.,'’_\p{Zs}])\d{3}(?:[.,'’_\p{Zs}]\d{3})*$`)
)

// ReadStakes reads one whole number per line. It skips empty lines, comments after #, and a column header before the first
// stake. It accepts quotes, digit groups and exponents, unless they have two readings.
func ReadStakes(reader io.Reader) (stakes []*big.Int, err error) {
	data, err := io.ReadAll(io.LimitReader(transform.NewReader(reader, textunicode.BOMOverride(textunicode.UTF8.NewDecoder())), chain.MaxRegistryBytes+1))
	if err != nil {
		return nil, err
	}
	if len(data) > chain.MaxRegistryBytes {
		return nil, fmt.Errorf("the file has more than %d bytes", chain.MaxRegistryBytes)
	}
	fields := lineEnd.Split(string(data), -1)
	for index, line := range fields {
		line = comment.ReplaceAllString(line, "")
		fields[index] = strings.TrimFunc(line, func(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune("\"',;\ufeff\x1a", r) })
	}
	// 1,234 and 1.234 can be fractions, unless another line has two such separators.
	isGroupSeparator := map[string]bool{}
	for _, separator := range []string{",", "."} {
		isGroupSeparator[separator] = slices.ContainsFunc(fields, func(field string) bool { return strings.Count(field, separator) > 1 })
	}
	for index, field := range fields {
		if field == "" || len(stakes) == 0 && header.MatchString(field) {
			continue
		}
		stake, err := parseStake(field, isGroupSeparator)
		if err != nil {
			return nil, fmt.Errorf("line %d is %.80q: %w", index+1, field, err)
		}
		stakes = append(stakes, stake)
	}
	if len(stakes) == 0 || len(stakes) > chain.MaxValidatorCount {
		return nil, fmt.Errorf("the file has %d stakes, expected 1 to %d, one per line", len(stakes), chain.MaxValidatorCount)
	}
	return stakes, nil
}

func parseStake(field string, isGroupSeparator map[string]bool) (*big.Int, error) {
	errTooLarge := fmt.Errorf("expected a stake below 2^%d", chain.MaxStakeBitLength)
	if len(field) > chain.MaxStakeBitLength {
		return nil, errTooLarge
	}
	if match := groupedNumber.FindStringSubmatch(field); match != nil {
		separator := match[1]
		if isGroup, canBeDecimal := isGroupSeparator[separator]; canBeDecimal && !isGroup {
			return nil, fmt.Errorf("%q can separate digit groups or decimals; write whole numbers without separators", separator)
		}
		if field = strings.ReplaceAll(field, separator, ""); strings.ContainsAny(field, ".,") {
			return nil, errors.New("expected one kind of separator; write whole numbers without separators")
		}
	}
	if !plainNumber.MatchString(field) {
		return nil, errors.New("expected one whole number of at least 0; start any other line with \"# \"")
	}
	value, isValid := new(big.Rat).SetString(strings.Replace(field, ",", ".", 1))
	if !isValid || !value.IsInt() {
		return nil, errors.New("expected a whole number; write all stakes in the token's smallest unit")
	}
	if value.Num().BitLen() > chain.MaxStakeBitLength {
		return nil, errTooLarge
	}
	return value.Num(), nil
}
