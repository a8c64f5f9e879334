package apiserver

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/strictjson"
)

// serveJSON adapts a function that returns a reply or an error to an http.Handler.
func serveJSON[Reply any](handle func(*http.Request) (Reply, error)) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		reply, err := handle(request)
		if err != nil {
			writeError(writer, err)
			return
		}
		writeJSON(writer, http.StatusOK, reply)
	})
}

// serveEpochJSON is serveJSON for a path with an {epoch} parameter.
func serveEpochJSON[Reply any](handle func(request *http.Request, epoch uint64) (Reply, error)) http.Handler {
	return serveJSON(func(request *http.Request) (reply Reply, err error) {
		epoch, err := parseNumber("epoch", request.PathValue("epoch"))
		if err != nil {
			return reply, err
		}
		return handle(request, epoch)
	})
}

// serveValue replies with the result of a call that has no input.
func serveValue[Reply any](get func() Reply) http.Handler {
	return serveJSON(func(*http.Request) (Reply, error) { return get(), nil })
}

// serveEpochValue replies with the result of a call whose only input is the {epoch} parameter.
func serveEpochValue[Reply any](get func(epoch uint64) (Reply, error)) http.Handler {
	return serveEpochJSON(func(_ *http.Request, epoch uint64) (Reply, error) { return get(epoch) })
}

func writeError(writer http.ResponseWriter, err error) {
	if errors.Is(err, context.Canceled) {
		err = api.Errorf(api.ErrUnavailable, "the node is stopping, or the client has closed its side of the connection")
	}
	writeJSON(writer, api.StatusCode(err), api.ErrorReply{Error: err.Error()})
}

func writeJSON[Reply any](writer http.ResponseWriter, statusCode int, reply Reply) {
	body, err := json.Marshal(reply)
	if err != nil {
		writeError(writer, fmt.Errorf("encode reply: %w", err))
		return
	}
	startWriteTimeout(writer)
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Content-Length", strconv.Itoa(len(body)+1))
	writer.WriteHeader(statusCode)
	// A write fails only if the client has disconnected.
	_, _ = writer.Write(body)
	_, _ = io.WriteString(writer, "\n")
}

func startWriteTimeout(writer http.ResponseWriter) {
	// The call fails only on a closed connection, where the write fails too.
	_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(writeTimeout))
}

func parseNumber(name, text string) (uint64, error) {
	number, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, api.Errorf(api.ErrMalformed, "%s %.80q: expected an unsigned 64-bit decimal integer", name, text)
	}
	return number, nil
}

// parseBody reads at most sizeLimit bytes and passes them to parse.
func parseBody[Value any](request *http.Request, sizeLimit int64, parse func([]byte) (Value, error)) (value Value, err error) {
	var body []byte
	if request.ContentLength <= sizeLimit {
		body, err = io.ReadAll(io.LimitReader(request.Body, sizeLimit+1))
		if err != nil {
			return value, api.Errorf(api.ErrMalformed, "read request body: %w", err)
		}
	}
	if max(request.ContentLength, int64(len(body))) > sizeLimit {
		return value, api.Errorf(api.ErrTooLarge, "request body exceeds the limit of %d bytes", sizeLimit)
	}
	value, err = parse(body)
	switch {
	case err == nil:
		return value, nil
	case json.Valid(bytes.TrimPrefix(body, []byte("\ufeff"))):
		return value, api.Errorf(api.ErrInvalid, "%w", err)
	default:
		return value, api.Errorf(api.ErrMalformed, "request body is not JSON: %w", err)
	}
}

// releaseBody is api.ReleaseRequest with a round that can be missing.
type releaseBody struct {
	Round *uint64 `json:"round"`
}

// signBody is api.SignRequest before hex decoding, because encoding/json does not name the field of a text decoder's error.
type signBody struct {
	Message *string `json:"message"`
}

func parseSignMessage(request *http.Request, sizeLimit int) (message api.HexBytes, err error) {
	body, err := decodeBody[signBody](request, sizeLimit)
	if err != nil {
		return nil, err
	}
	if body.Message == nil {
		return nil, api.Errorf(api.ErrInvalid, "message: missing")
	}
	if err := message.UnmarshalText([]byte(*body.Message)); err != nil {
		return nil, api.Errorf(api.ErrInvalid, "message: %w", err)
	}
	return message, nil
}

// decodeBody reads a JSON object of at most sizeLimit bytes that has only the fields of Body.
func decodeBody[Body signBody | releaseBody | api.AddressesRequest](request *http.Request, sizeLimit int) (*Body, error) {
	return parseBody(request, int64(sizeLimit), func(body []byte) (*Body, error) { return strictjson.Decode[Body](body, sizeLimit) })
}
