package chain

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// parseInto implements json.Unmarshaler with parse. An error leaves destination unchanged.
func parseInto[Document any](destination *Document, data []byte, parse func([]byte) (*Document, error)) error {
	parsed, err := parse(data)
	if err == nil {
		*destination = *parsed
	}
	return err
}

// quoteValue escapes and truncates untrusted text for an error message.
func quoteValue(text string) string {
	if len(text) > maxQuotedLength {
		return strconv.Quote(text[:maxQuotedLength]) + "..."
	}
	return strconv.Quote(text)
}

func parseTime(field, text string) (time.Time, error) {
	if text == "" {
		return time.Time{}, fmt.Errorf("%s is missing", field)
	}
	// RFC 3339 allows lower case, and a space for the "T"; time.Parse does not.
	// The second layout has the offset that strftime's %z prints.
	canonical := strings.Replace(strings.ToUpper(strings.TrimSpace(text)), " ", "T", 1)
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05Z0700"} {
		if parsed, err := time.Parse(layout, canonical); err == nil {
			return parsed, nil
		}
	}
	return time.Time{}, fmt.Errorf("%s %s is not an RFC 3339 time such as \"2027-01-31T12:00:00Z\"", field, quoteValue(text))
}

func formatTime(value time.Time) string { return value.UTC().Format(time.RFC3339Nano) }

func validateTime(field string, value time.Time) error {
	if year := value.UTC().Year(); year < minYear || year > maxYear {
		return fmt.Errorf("%s %s is outside the years %d to %d", field, formatTime(value), minYear, maxYear)
	}
	return nil
}

// parseDuration returns 0, which selects the default, for an absent field.
func parseDuration(field string, text *string) (time.Duration, error) {
	if text == nil {
		return 0, nil
	}
	parsed, err := time.ParseDuration(strings.ToLower(strings.TrimSpace(*text)))
	if err != nil {
		return 0, fmt.Errorf("%s %s is not a duration such as \"30s\"", field, quoteValue(*text))
	}
	return parsed, validateDuration(field, parsed)
}

// formatDuration is the inverse of parseDuration.
func formatDuration(value time.Duration) *string {
	if value == 0 {
		return nil
	}
	text := value.String()
	return &text
}

func validateDuration(field string, value time.Duration) error {
	if value <= 0 || value > maxDuration {
		return fmt.Errorf("%s is %s, expected more than 0s and at most %s", field, value, maxDuration)
	}
	return nil
}

// parseOptionalInteger returns 0, which selects the default, for an absent
// field, and rejects an explicit 0.
func parseOptionalInteger[Integer int | uint32](field string, value *Integer) (Integer, error) {
	if value == nil {
		return 0, nil
	}
	if *value == 0 {
		return 0, fmt.Errorf("%s is 0, expected a positive integer; omit the field for its default", field)
	}
	return *value, nil
}
