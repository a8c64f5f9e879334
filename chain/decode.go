package chain

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"reflect"
	"strconv"
	"strings"
	"time"
)

// decodeJSON decodes exactly one JSON object of at most maxBytes. It rejects
// unknown fields, because a misspelled optional field would otherwise take its
// default on one node and change that node's ceremony ID.
func decodeJSON[Document documentJSON](data []byte, maxBytes int) (*Document, error) {
	if len(data) > maxBytes {
		return nil, fmt.Errorf("JSON text exceeds the limit of %d bytes", maxBytes)
	}
	data = bytes.TrimPrefix(data, []byte("\ufeff"))
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	var document Document
	if err := decoder.Decode(&document); err != nil {
		return nil, describeJSONError(data, err)
	}
	if rest := bytes.TrimSpace(data[decoder.InputOffset():]); len(rest) > 0 {
		return nil, fmt.Errorf("unexpected text %s after the JSON object", quoteValue(string(rest)))
	}
	return &document, nil
}

// documentJSON lists the JSON layouts. They hold keys, times and durations as
// strings, so that a parse error can name the field and the list index.
type documentJSON interface {
	registryJSON | networkJSON | announcementJSON | certificateJSON
}

// describeJSONError replaces byte offsets by line numbers and Go types by JSON types.
func describeJSONError(data []byte, err error) error {
	findLine := func(offset int64) int { return 1 + bytes.Count(data[:min(int(offset), len(data))], []byte("\n")) }
	if syntaxError, ok := errors.AsType[*json.SyntaxError](err); ok {
		return fmt.Errorf("invalid JSON on line %d: %w", findLine(syntaxError.Offset), err)
	}
	if typeError, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		field := typeError.Field
		if field == "" {
			field = "top-level value"
		}
		return fmt.Errorf("%s on line %d is a JSON %.*s, expected %s",
			field, findLine(typeError.Offset), maxQuotedLength, typeError.Value, describeJSONType(typeError.Type))
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("JSON text ends after %d bytes, expected a complete object", len(data))
	}
	return fmt.Errorf("%.*s", maxQuotedLength, strings.TrimPrefix(err.Error(), "json: "))
}

func describeJSONType(goType reflect.Type) string {
	switch goType.Kind() {
	case reflect.Struct:
		return "an object"
	case reflect.Slice:
		return "an array"
	case reflect.String:
		return "a string"
	case reflect.Bool:
		return "true or false"
	default:
		return "an integer (" + goType.Kind().String() + ")"
	}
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
	// RFC 3339 allows a lower-case "t" and "z"; time.Parse does not.
	parsed, err := time.Parse(time.RFC3339, strings.ToUpper(strings.TrimSpace(text)))
	if err != nil {
		return time.Time{}, fmt.Errorf("%s %s is not an RFC 3339 time such as \"2027-01-31T12:00:00Z\"", field, quoteValue(text))
	}
	return parsed, nil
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
	return new(value.String())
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
