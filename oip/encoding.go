package oip

import (
	"compress/flate"
	"compress/gzip"
	"compress/zlib"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
)

// unknownLength stands for the length of a body that shows only at its end.
const unknownLength = -1

// httpContent returns a request's body without its compression, and the length of that.
func httpContent(r *http.Request) (io.Reader, int64, error) {
	return uncompressed(r.Body, r.ContentLength, r.Header.Get("Content-Encoding"))
}

func uncompressed(sent io.Reader, length int64, encoding string) (content io.Reader, _ int64, err error) {
	if length > MaxBody {
		return nil, 0, tooLarge()
	}
	switch strings.ToLower(encoding) {
	case "", "identity":
		return sent, length, nil
	case "gzip":
		content, err = gzip.NewReader(sent)
	case "deflate":
		content, err = zlib.NewReader(sent)
	default:
		return nil, 0, refuse(http.StatusUnsupportedMediaType, "the encoding %.20q is not supported: use gzip, deflate or none", encoding)
	}
	if err != nil {
		return nil, 0, readFailure(err)
	}
	return content, unknownLength, nil
}

// readFailure tells a body that no node could read from one that the network cut off, with which another may do better.
func readFailure(err error) error {
	_, corrupt := errors.AsType[flate.CorruptInputError](err)
	damage := []error{gzip.ErrHeader, gzip.ErrChecksum, zlib.ErrHeader, zlib.ErrChecksum, zlib.ErrDictionary}
	if corrupt || slices.Contains(damage, err) {
		return badInput("the body is not compressed as its header says: %v", err)
	}
	return refuse(http.StatusServiceUnavailable, "the body was cut short: %v", err)
}
