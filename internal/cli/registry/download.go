package registry

import (
	"context"
	"io"

	ocispec "github.com/opencontainers/image-spec/specs-go/v1"
	"oras.land/oras-go/v2/content"

	"kestrel/internal/platform/clock"
)

// maxFruitless is how many connections in a row may break without bringing a new byte.
const maxFruitless = 5

// download reads a layer, and goes on where it was when a connection breaks. Whoever reads it checks the digest.
type download struct {
	ctx   context.Context
	from  content.Fetcher
	layer ocispec.Descriptor
	// moved is called whenever bytes come.
	moved func()
	body  io.ReadCloser
	// given counts the bytes that have been read, and at is where in the layer the body is.
	given, at int64
}

func (d *download) open() error {
	body, err := d.from.Fetch(d.ctx, d.layer)
	if err != nil {
		return err
	}
	d.body, d.at = body, 0
	// A registry that offers no ranges sends the start again.
	if seeker, ok := body.(io.Seeker); ok && d.given > 0 {
		if _, err := seeker.Seek(d.given, io.SeekStart); err == nil {
			d.at = d.given
		}
	}
	return nil
}

func (d *download) close() {
	if d.body != nil {
		d.body.Close()
		d.body = nil
	}
}

func (d *download) Read(p []byte) (int, error) {
	if d.given >= d.layer.Size {
		return 0, io.EOF
	}
	var backoff clock.Backoff
	for attempt := 1; len(p) > 0; attempt++ {
		n, err := d.readNew(p)
		if err == nil {
			return n, nil
		}
		d.close()
		if attempt == maxFruitless || !backoff.Wait(d.ctx) {
			return 0, err
		}
	}
	return 0, nil
}

// readNew returns the next bytes that have not been given yet, or else an error.
func (d *download) readNew(p []byte) (int, error) {
	if d.body == nil {
		if err := d.open(); err != nil {
			return 0, err
		}
	}
	for {
		known, into := d.given-d.at, p
		if known > 0 {
			into = p[:min(int64(len(p)), known)]
		}
		n, err := io.ReadAtLeast(d.body, into, 1)
		if err != nil {
			return 0, err
		}
		d.moved()
		d.at += int64(n)
		if known == 0 {
			d.given = d.at
			return n, nil
		}
	}
}
