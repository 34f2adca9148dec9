package reference

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"kestrel/internal/plan"
	"kestrel/internal/rpc"
)

// PathImage is where a site agent or a node answers a GET with an image's hash after the path. It gives the encoded Frame.
const PathImage = "/references/v1/images/"

// callTimeout bounds one call. It lets the largest frame through at 10 Mbps.
const callTimeout = time.Minute

// Fetch gets a reference's images from the site agent at addr, and verifies them.
func Fetch(ctx context.Context, client *http.Client, addr string, r Reference) (Frame, error) {
	encoded, err := FetchEncoded(ctx, client, addr, r.Image)
	if err != nil {
		return nil, err
	}
	return DecodeFrame(encoded)
}

// FetchEncoded gets an encoded Frame from the machine at addr, and verifies it.
func FetchEncoded(ctx context.Context, client *http.Client, addr string, image plan.Digest) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+addr+PathImage+image.String(), nil)
	if err != nil {
		return nil, err
	}
	resp, err := rpc.Send(client, req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	if resp.ContentLength < 0 || resp.ContentLength > MaxFrame {
		return nil, fmt.Errorf("a reference cannot have %d bytes", resp.ContentLength)
	}
	encoded := make([]byte, resp.ContentLength)
	if _, err := io.ReadFull(resp.Body, encoded); err != nil {
		return nil, err
	}
	if DigestOf(encoded) != image {
		return nil, errors.New("the reference's image fails its checksum")
	}
	return encoded, nil
}

// ServeImage answers FetchEncoded. Its route must end in the wildcard {image}.
func ServeImage(read func(plan.Digest) ([]byte, error)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var image plan.Digest
		if err := image.UnmarshalText([]byte(r.PathValue("image"))); err != nil {
			rpc.WriteError(w, rpc.Errorf(http.StatusBadRequest, "%v", err))
			return
		}
		encoded, err := read(image)
		if err != nil {
			rpc.WriteError(w, err)
			return
		}
		w.Header().Set("Content-Length", strconv.Itoa(len(encoded)))
		_, _ = w.Write(encoded) // a caller that has gone away will ask again
	})
}
