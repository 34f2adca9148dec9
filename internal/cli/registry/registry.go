// Package registry fetches a model from an OCI registry, as 'oras push' leaves it there, or from MLflow's.
package registry

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"net/url"
	"time"

	ocispec "github.com/opencontainers/image-spec/specs-go/v1"
	"oras.land/oras-go/v2"
	"oras.land/oras-go/v2/registry/remote"
	"oras.land/oras-go/v2/registry/remote/auth"
	"oras.land/oras-go/v2/registry/remote/credentials"
	"oras.land/oras-go/v2/registry/remote/errcode"
	"oras.land/oras-go/v2/registry/remote/retry"

	"kestrel/internal/api"
	"kestrel/internal/modelstore"
)

// Scheme begins a reference, as in oci://HOST/NAME:TAG.
const Scheme = "oci://"

// Artifact is a model in a registry.
type Artifact struct {
	repository *remote.Repository
	// maxStall is how long the registry may send nothing.
	maxStall time.Duration
}

// Parse reads a reference that lacks its Scheme. It calls nobody.
func Parse(reference string) (Artifact, error) {
	repository, err := remote.NewRepository(reference)
	if err != nil || repository.Reference.Reference == "" {
		return Artifact{}, fmt.Errorf("write the model as %[1]sHOST/NAME:TAG or %[1]sHOST/NAME@sha256:DIGEST, with the name in lower case and no password", Scheme)
	}
	return Artifact{repository, api.MaxStall}, nil
}

// Pull writes the artifact's files into an empty folder, and verifies each. It returns the manifest's annotations, and under
// "source" the reference with the digest that was fetched. It signs in with what 'docker login' or 'oras login' has saved.
func (a Artifact) Pull(ctx context.Context, dir string) (metadata map[string]string, _ error) {
	logins, err := credentials.NewStoreFromDocker(credentials.StoreOptions{})
	if err != nil {
		return nil, err
	}
	transport := http.DefaultTransport.(*http.Transport).Clone()
	defer transport.CloseIdleConnections()
	a.repository.Client = &auth.Client{
		Client: &http.Client{Transport: retry.NewTransport(transport)}, Cache: auth.NewCache(), Credential: credentials.Credential(logins),
	}

	ctx, moved, stop := untilStalled(ctx, a.maxStall)
	defer stop()

	found, text, err := a.fetchManifest(ctx)
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	var manifest ocispec.Manifest
	if err := json.Unmarshal(text, &manifest); err != nil {
		return nil, fmt.Errorf("read the manifest: %w", err)
	}
	if err := checkLayers(manifest.Layers); err != nil {
		return nil, err
	}
	if err := a.fetch(ctx, manifest.Layers, dir, moved); err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}

	metadata = map[string]string{}
	maps.Copy(metadata, manifest.Annotations)
	pinned := a.repository.Reference
	pinned.Reference = found.Digest.String()
	metadata["source"] = Scheme + pinned.String()
	return metadata, nil
}

// fetchManifest also settles whether to use TLS, which only a registry on loopback may lack. There plain HTTP goes first, since
// a server without TLS may never answer a handshake. No login is sent until a server asks for it.
func (a Artifact) fetchManifest(ctx context.Context) (ocispec.Descriptor, []byte, error) {
	reference := a.repository.Reference
	host := (&url.URL{Host: reference.Registry}).Hostname()
	a.repository.PlainHTTP = host == "localhost" || net.ParseIP(host).IsLoopback()
	found, text, first := oras.FetchBytes(ctx, a.repository, reference.Reference, oras.DefaultFetchBytesOptions)
	if !a.repository.PlainHTTP || !mayWantTLS(first) {
		return found, text, first
	}
	a.repository.PlainHTTP = false
	found, text, err := oras.FetchBytes(ctx, a.repository, reference.Reference, oras.DefaultFetchBytesOptions)
	if err != nil {
		err = fmt.Errorf("%w; without TLS: %w", err, first)
	}
	return found, text, err
}

// mayWantTLS reports whether a plain request has failed as it does at a server with TLS: with 400, or no answer in HTTP.
func mayWantTLS(err error) bool {
	if refusal, answered := errors.AsType[*errcode.ErrorResponse](err); answered {
		return refusal.StatusCode == http.StatusBadRequest
	}
	_, unanswered := errors.AsType[*url.Error](err)
	return unanswered
}

// untilStalled returns a context that ends once moved has not been called for that long.
func untilStalled(ctx context.Context, limit time.Duration) (_ context.Context, moved, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	watchdog := time.AfterFunc(limit, func() { cancel(fmt.Errorf("no byte has come from the registry for %v", limit)) })
	return ctx, func() { watchdog.Reset(limit) }, func() {
		watchdog.Stop()
		cancel(nil)
	}
}

func checkLayers(layers []ocispec.Descriptor) error {
	var total int64
	for _, layer := range layers {
		if layer.Annotations[ocispec.AnnotationTitle] == "" {
			return fmt.Errorf("%w: it has a layer with no file name, as a container's image does: push the model's files with 'oras push'", modelstore.ErrBadModel)
		}
		if layer.Size < 0 || layer.Size > modelstore.MaxSize-total {
			return fmt.Errorf("%w: it is larger than the limit of %d GiB", modelstore.ErrBadModel, modelstore.MaxSize>>30)
		}
		total += layer.Size
	}
	if len(layers) == 0 {
		return fmt.Errorf("%w: it lists no files: if it is an index, name one of its manifests", modelstore.ErrBadModel)
	}
	return nil
}
