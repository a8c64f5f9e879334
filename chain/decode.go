package chain

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"strings"
)

// decodeJSON decodes exactly one JSON object of at most maxBytes. It rejects
// unknown fields, because a misspelled optional field would otherwise take its
// default on one node and change that node's ceremony ID.
func decodeJSON[Document documentJSON](data []byte, maxBytes int) (*Document, error) {
	if len(data) > maxBytes {
		return nil, fmt.Errorf("JSON text exceeds the limit of %d bytes", maxBytes)
	}
	data = bytes.TrimPrefix(data, []byte("\ufeff"))
	checker := structureChecker{data: data, decoder: json.NewDecoder(bytes.NewReader(data))}
	checker.decoder.UseNumber()
	if err := checker.checkValue(1); err != nil {
		return nil, err
	}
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
	if syntaxError, ok := errors.AsType[*json.SyntaxError](err); ok {
		return fmt.Errorf("invalid JSON on line %d: %w", findLine(data, syntaxError.Offset), err)
	}
	if typeError, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		field := typeError.Field
		if field == "" {
			field = "top-level value"
		}
		return fmt.Errorf("%s on line %d is a JSON %.*s, expected %s (at %q)", field, findLine(data, typeError.Offset),
			maxQuotedLength, typeError.Value, describeJSONType(typeError.Type), findExcerpt(data, typeError.Offset))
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

func findLine(data []byte, offset int64) int {
	return 1 + bytes.Count(data[:min(int(offset), len(data))], []byte("\n"))
}

// findExcerpt returns the end of the line up to offset, where a type error's value ends.
func findExcerpt(data []byte, offset int64) []byte {
	data = data[:min(int(offset), len(data))]
	return bytes.TrimSpace(data[max(bytes.LastIndexByte(data, '\n')+1, len(data)-maxExcerptLength):])
}

// structureChecker finds what encoding/json would accept: duplicate fields, of
// which another parser may read the other one, and arrays that decode to many
// times their size. It stops at invalid JSON, which Decode then reports.
type structureChecker struct {
	data    []byte
	decoder *json.Decoder
	invalid bool
}

func (c *structureChecker) readToken() json.Token {
	token, err := c.decoder.Token()
	c.invalid = c.invalid || err != nil
	return token
}

func (c *structureChecker) checkValue(depth int) error {
	opening, isContainer := c.readToken().(json.Delim)
	if !isContainer {
		return nil
	}
	getLine := func() int { return findLine(c.data, c.decoder.InputOffset()) }
	var names []string
	for count := 1; !c.invalid && c.decoder.More(); count++ {
		if opening == '{' {
			name, _ := c.readToken().(string)
			if slices.ContainsFunc(names, func(other string) bool { return strings.EqualFold(name, other) }) {
				return fmt.Errorf("field %s on line %d is a duplicate", quoteValue(name), getLine())
			}
			names = append(names, name)
		}
		if count > MaxValidatorCount {
			return fmt.Errorf("array on line %d has more than %d entries", getLine(), MaxValidatorCount)
		}
		if depth > maxJSONDepth || len(names) > maxJSONFieldCount {
			return fmt.Errorf("value on line %d has more than %d levels or %d fields", getLine(), maxJSONDepth, maxJSONFieldCount)
		}
		if err := c.checkValue(depth + 1); err != nil {
			return err
		}
	}
	c.readToken()
	return nil
}
