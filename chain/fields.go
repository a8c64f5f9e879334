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

func decodeTime(field, text string, destination *time.Time) error {
	if text == "" {
		return fmt.Errorf("%s is missing", field)
	}
	// RFC 3339 allows lower case, and a space for the "T"; time.Parse does not.
	// The second layout has the offset that strftime's %z prints.
	canonical := strings.Replace(strings.ToUpper(strings.TrimSpace(text)), " ", "T", 1)
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05Z0700"} {
		if parsed, err := time.Parse(layout, canonical); err == nil {
			*destination = parsed
			return nil
		}
	}
	return fmt.Errorf("%s %s is not an RFC 3339 time such as \"2027-01-31T12:00:00Z\"", field, quoteValue(text))
}

func formatTime(value time.Time) string { return value.UTC().Format(time.RFC3339Nano) }

func validateTime(field string, value time.Time) error {
	if year := value.UTC().Year(); year < minYear || year > maxYear {
		return fmt.Errorf("%s %s is outside the years %d to %d", field, formatTime(value), minYear, maxYear)
	}
	return nil
}

// decodeDuration leaves destination unchanged for an absent field.
func decodeDuration(field string, text *string, destination *time.Duration) error {
	if text == nil {
		return nil
	}
	parsed, err := time.ParseDuration(strings.ToLower(strings.TrimSpace(*text)))
	if err != nil {
		return fmt.Errorf("%s %s is not a duration such as \"30s\"", field, quoteValue(*text))
	}
	*destination = parsed
	return validateDuration(field, parsed)
}

// formatDuration is the inverse of decodeDuration.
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

// decodeInteger leaves destination unchanged for an absent
// field, and rejects an explicit 0.
func decodeInteger[Integer int | uint32](field string, value, destination *Integer) error {
	if value == nil {
		return nil
	}
	if *value == 0 {
		return fmt.Errorf("%s is 0, expected a positive integer; omit the field for its default", field)
	}
	*destination = *value
	return nil
}
