// Package strictjson decodes the JSON documents that people and chain nodes write: files and request bodies.
//
// Invariants: a field is never dropped or overwritten silently, memory is proportional to the input, and every error
// names the field or line at fault. ASCII letter case in field names and a UTF-8 byte order mark do not matter. Errors
// quote the input, so the package is not for secrets. It imports only the standard library.
package strictjson

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

const (
	// MaxArrayLength bounds every array in a document.
	MaxArrayLength = 50_000
	// maxDepth and maxFieldCount are above what any valid document has.
	maxDepth      = 8
	maxFieldCount = 32
	// maxQuotedLength bounds how much of a rejected value an error repeats.
	maxQuotedLength = 200
	// maxExcerptLength bounds the JSON text that a type error repeats.
	maxExcerptLength = 48
)

// Decode decodes exactly one JSON object of at most maxBytes. It rejects
// unknown fields, because a misspelled optional field would otherwise take its
// default on one node and change that node's ceremony ID.
func Decode[Document any](data []byte, maxBytes int) (*Document, error) {
	if len(data) > maxBytes {
		return nil, fmt.Errorf("JSON text exceeds the limit of %d bytes", maxBytes)
	}
	data = bytes.TrimPrefix(data, []byte("\ufeff"))
	if err := checkEncoding(data); err != nil {
		return nil, err
	}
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
		return nil, fmt.Errorf("unexpected text %.*q after the JSON object", maxQuotedLength, rest)
	}
	return &document, nil
}

// checkEncoding rejects the bytes that encoding/json would replace by U+FFFD.
func checkEncoding(data []byte) error {
	lineNumber := 1
	for line := range bytes.Lines(data) {
		if !utf8.Valid(line) {
			return fmt.Errorf("line %d is not valid UTF-8; save the JSON text as UTF-8", lineNumber)
		}
		lineNumber++
	}
	return nil
}

// describeJSONError replaces byte offsets by line numbers and Go types by JSON types.
func describeJSONError(data []byte, err error) error {
	var syntaxError *json.SyntaxError
	if errors.As(err, &syntaxError) {
		return fmt.Errorf("invalid JSON on line %d: %w%s", findLine(data, syntaxError.Offset), err, explainSyntaxError(data, syntaxError.Offset))
	}
	var typeError *json.UnmarshalTypeError
	if errors.As(err, &typeError) {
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

var trailingComma = regexp.MustCompile(`,\s*[]}]$`)

// explainSyntaxError names the usual editing mistake, if any, that ends at offset.
func explainSyntaxError(data []byte, offset int64) string {
	data = data[:min(int(offset), len(data))]
	switch tail := string(data[max(0, len(data)-maxQuotedLength):]); {
	case trailingComma.MatchString(tail):
		return "; remove the comma after the last entry"
	case strings.HasSuffix(tail, "/"), strings.HasSuffix(tail, "#"):
		return "; JSON has no comments"
	case strings.HasSuffix(tail, "`"):
		return "; remove the Markdown code fence"
	}
	return ""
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
			if strings.ContainsFunc(name, func(r rune) bool { return r > unicode.MaxASCII }) {
				// encoding/json folds U+017F to "s" and U+212A to "k".
				return fmt.Errorf("unknown field %+.*q on line %d: field names are ASCII", maxQuotedLength, name, getLine())
			}
			if slices.ContainsFunc(names, func(other string) bool { return strings.EqualFold(name, other) }) {
				return fmt.Errorf("field %.*q on line %d is a duplicate", maxQuotedLength, name, getLine())
			}
			names = append(names, name)
		}
		if count > MaxArrayLength {
			return fmt.Errorf("array on line %d has more than %d entries", getLine(), MaxArrayLength)
		}
		if depth > maxDepth || len(names) > maxFieldCount {
			return fmt.Errorf("value on line %d has more than %d levels or %d fields", getLine(), maxDepth, maxFieldCount)
		}
		if err := c.checkValue(depth + 1); err != nil {
			return err
		}
	}
	c.readToken()
	return nil
}
