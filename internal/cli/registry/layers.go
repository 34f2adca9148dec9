package registry

import (
	"archive/tar"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"

	ocispec "github.com/opencontainers/image-spec/specs-go/v1"
	"oras.land/oras-go/v2/content"
	"oras.land/oras-go/v2/content/file"

	"kestrel/internal/modelstore"
)

// fetch writes the layers' files into dir, and calls moved whenever bytes come. The files pass through one archive, so that
// the limits of a model hold for all of them together, packed or not, before any is written.
func (a Artifact) fetch(ctx context.Context, layers []ocispec.Descriptor, dir string, moved func()) error {
	out, in := io.Pipe()
	unpacked := make(chan error)
	go func() {
		err := modelstore.Unpack(out, dir)
		out.Close()
		unpacked <- err
	}()
	archive := tar.NewWriter(in)
	var err error
	for i := 0; i < len(layers) && err == nil; i++ {
		err = a.addLayer(ctx, archive, layers[i], moved)
	}
	if err == nil {
		err = archive.Close()
	}
	in.Close()
	// A closed pipe means that unpacking has ended, and that says why.
	if refusal := <-unpacked; err == nil || errors.Is(err, io.ErrClosedPipe) {
		return refusal
	}
	return err
}

func (a Artifact) addLayer(ctx context.Context, archive *tar.Writer, layer ocispec.Descriptor, moved func()) error {
	body := &download{ctx: ctx, from: a.repository.Blobs(), layer: layer, moved: moved}
	err := body.open()
	if err != nil {
		return err
	}
	defer body.close()
	blob, name := content.NewVerifyReader(body, layer), layer.Annotations[ocispec.AnnotationTitle]
	if layer.Annotations[file.AnnotationUnpack] == "true" {
		err = addFolder(archive, blob)
	} else {
		err = addEntry(archive, &tar.Header{Typeflag: tar.TypeReg, Name: name, Size: layer.Size}, blob)
	}
	if err == nil {
		_, err = io.Copy(io.Discard, blob) // what follows the end of a packed folder counts for its digest
	}
	if err == nil {
		err = blob.Verify()
	}
	if err != nil {
		return fmt.Errorf("%.200q: %w", name, err)
	}
	return nil
}

func addFolder(archive *tar.Writer, packed io.Reader) error {
	plain, err := gzip.NewReader(packed)
	if err != nil {
		return err
	}
	for folder := tar.NewReader(plain); ; {
		header, err := folder.Next()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil && header.Typeflag != tar.TypeXGlobalHeader {
			err = addEntry(archive, &tar.Header{Typeflag: header.Typeflag, Name: header.Name, Size: header.Size}, folder)
		}
		if err != nil {
			return err
		}
	}
}

func addEntry(archive *tar.Writer, header *tar.Header, data io.Reader) error {
	if err := archive.WriteHeader(header); err != nil {
		return err
	}
	_, err := io.Copy(archive, data)
	return err
}
