package hqclient

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/modelstore"
	"kestrel/internal/plan"
	"kestrel/internal/rpc"
)

// copyPatience is how long a publish waits for a majority of replicas to copy the model.
const copyPatience = time.Hour

// PublishAs uploads a scanned model and names it. It returns once a majority of replicas holds the verified bytes and the
// name is committed. progress, which may be nil, hears how many of upload.Len() bytes have been sent; it starts again
// from zero if the replica fails, and is not called if HQ has the version already. It fills in the request's Model.
func (c *Client) PublishAs(ctx context.Context, v plan.Version, upload *modelstore.Upload, req api.PublishRequest, progress func(sent int64)) (api.Result, error) {
	name := req.Model.Name
	req.Model = upload.Model
	req.Model.Name = name
	// A name that will be refused should not cost an upload first.
	preview, err := call[api.Result](ctx, c, request{method: http.MethodPost, path: pathOf("previews/models", v)}, req)
	if err != nil {
		return api.Result{}, err
	}
	if !preview.Changed {
		if result, err := c.name(ctx, v, req); rpc.StatusOf(err) != http.StatusPreconditionFailed {
			return result, err
		}
	}
	return c.uploadAndName(ctx, v, req, "/v1/uploads", upload.Open, progress)
}

// ModelSpec returns a version's model.json.
func (c *Client) ModelSpec(ctx context.Context, v plan.Version) ([]byte, error) {
	var text bytes.Buffer
	err := c.download(ctx, pathOf("models", v)+"/files/model.json", &text, "download")
	return text.Bytes(), err
}

// PublishSpec is PublishAs for the files of a published version with another model.json. It sends only that.
func (c *Client) PublishSpec(ctx context.Context, v, from plan.Version, spec []byte, req api.PublishRequest) (api.Result, error) {
	return c.uploadAndName(ctx, v, req, pathOf("uploads/from", from), func() io.ReadCloser { return io.NopCloser(bytes.NewReader(spec)) }, nil)
}

func (c *Client) uploadAndName(ctx context.Context, v plan.Version, req api.PublishRequest, path string, open func() io.ReadCloser, progress func(int64)) (result api.Result, err error) {
	// The replica that takes the upload may fail before any other has copied it. The next one then gets it.
	for range len(c.replicas)/2 + 1 {
		err = c.inTurn(ctx, func(replica int) error {
			body := open()
			defer body.Close()
			var stored bytes.Buffer
			if err := c.transfer(ctx, replica, http.MethodPost, path, body, &stored, progress); err != nil {
				return err
			}
			return json.Unmarshal(stored.Bytes(), &req.Model) // it has no name, so the request's stays
		})
		if err != nil {
			return api.Result{}, err
		}
		if result, err = c.name(ctx, v, req); rpc.StatusOf(err) != http.StatusPreconditionFailed {
			break
		}
	}
	return result, err
}

func (c *Client) name(ctx context.Context, v plan.Version, req api.PublishRequest) (api.Result, error) {
	return c.changeOnceCopied(ctx, http.MethodPut, pathOf("models", v), req)
}

// changeOnceCopied repeats a change for as long as the replicas are copying or checking its model.
func (c *Client) changeOnceCopied(ctx context.Context, method, path string, req any) (api.Result, error) {
	for deadline := time.Now().Add(copyPatience); ; {
		result, err := c.change(ctx, method, path, req)
		if rpc.StatusOf(err) != http.StatusTooEarly || time.Now().After(deadline) {
			return result, err
		}
	}
}

// Model returns one published version.
func (c *Client) Model(ctx context.Context, v plan.Version) (api.Model, error) {
	return get[api.Model](ctx, c, pathOf("models", v))
}

// ModelFiles hands read a tar archive of a version's files.
func (c *Client) ModelFiles(ctx context.Context, v plan.Version, read func(archive io.Reader) error) error {
	archive, w := io.Pipe()
	var reader errgroup.Group
	reader.Go(func() error {
		err := read(archive)
		if err == nil {
			_, err = io.Copy(io.Discard, archive)
		}
		archive.CloseWithError(err)
		return err
	})
	err := c.download(ctx, pathOf("models", v)+"/files", w, "download")
	w.CloseWithError(err)
	return cmp.Or(err, reader.Wait())
}

// Backup writes HQ's state, history and models to w. After an error, what it wrote is of no use.
func (c *Client) Backup(ctx context.Context, w io.Writer, q api.BackupQuery) error {
	path := pathBackup
	if q.Replaces != "" {
		path += "?replaces=" + url.QueryEscape(q.Replaces)
	}
	return c.download(ctx, path, w, "backup")
}

const pathBackup = "/v1/backup"

// BackupSaved tells HQ that what Backup gave is on disk. Only then does it count as taken.
func (c *Client) BackupSaved(ctx context.Context) error {
	return c.race(ctx, request{method: http.MethodPost, path: pathBackup + "/saved"}).err
}

// download tries the next replica only while nothing has been written.
func (c *Client) download(ctx context.Context, path string, w io.Writer, what string) error {
	return c.inTurn(ctx, func(replica int) error {
		out := &tap{Writer: w, moved: func(int64) {}}
		err := c.transfer(ctx, replica, http.MethodGet, path, nil, out, nil)
		if err != nil && out.total > 0 {
			return final{fmt.Errorf("the %s broke off: %w", what, err)}
		}
		return err
	})
}

// Restore makes a backup HQ's state. A majority of replicas must be running, though they need not have a leader.
func (c *Client) Restore(ctx context.Context, backup io.Reader, q api.RestoreQuery) (api.Result, error) {
	query := url.Values{"reason": {q.Reason}, "replace": {strconv.FormatBool(q.Replace)}}
	if q.Drill {
		query.Set("drill", "true")
	}
	if q.FromPlant != "" {
		query.Set("from_plant", string(q.FromPlant))
	}
	for {
		// HQ asks for patience only while the plant's copy is still arriving.
		result, err := c.intervene(ctx, http.MethodPut, pathBackup+"?"+query.Encode(), backup)
		if q.FromPlant == "" || rpc.StatusOf(err) != http.StatusTooEarly {
			return result, err
		}
	}
}

// ForceStart starts an HQ that waits for a replica or for plants. Acknowledged changes may be lost.
func (c *Client) ForceStart(ctx context.Context, reason string) (api.Result, error) {
	return c.intervene(ctx, http.MethodPost, "/v1/force-start?reason="+url.QueryEscape(reason), nil)
}

// Rejoin moves a plant that has diverged to HQ's plan, or with dryRun says what that would change.
func (c *Client) Rejoin(ctx context.Context, plant fleet.PlantID, req api.RejoinRequest, dryRun bool) (api.Result, error) {
	path := "plants/" + url.PathEscape(string(plant)) + "/rejoin"
	if dryRun {
		return call[api.Result](ctx, c, request{method: http.MethodPost, path: "/v1/previews/" + path}, req)
	}
	return c.change(ctx, http.MethodPost, "/v1/"+path, req)
}

// intervene makes a change from outside the log. Only one replica is asked, since two would compete.
func (c *Client) intervene(ctx context.Context, method, path string, body io.Reader) (api.Result, error) {
	probe := c.race(ctx, request{method: http.MethodGet, path: pathReplica})
	if probe.err != nil {
		return api.Result{}, probe.err
	}
	var answer bytes.Buffer
	a := attempt{replica: probe.replica, sent: true}
	if probe.header.Get(api.HeaderStale) != "" {
		// Without a majority the first to answer may be on an empty disk, and know neither the token nor what has been revoked.
		views := c.Replicas(ctx)
		for i, view := range views {
			if view.Epoch > views[a.replica].Epoch {
				a.replica = i
			}
		}
	}
	if a.err = c.transfer(ctx, a.replica, method, path, body, &answer, nil); !a.answered() {
		return api.Result{}, c.explain(ctx, request{changes: true}, []attempt{a})
	}
	a.body = answer.Bytes()
	return decode[api.Result](a)
}

// final marks an error after which no other replica should be tried.
type final struct{ error }

// inTurn tries a transfer on one replica after another, starting with one that has just answered.
func (c *Client) inTurn(ctx context.Context, try func(replica int) error) error {
	probe := c.race(ctx, request{method: http.MethodGet, path: pathReplica})
	if probe.err != nil {
		return probe.err
	}
	var failed []attempt
	for i := range c.replicas {
		a := attempt{replica: (probe.replica + i) % len(c.replicas)}
		a.err = try(a.replica)
		if last, ok := errors.AsType[final](a.err); ok {
			return last.error
		}
		if errors.Is(a.err, modelstore.ErrBadModel) || a.answered() && rpc.StatusOf(a.err) != http.StatusInsufficientStorage {
			return a.err
		}
		failed = append(failed, a)
	}
	return c.explain(ctx, request{}, failed)
}

// transfer streams a request's body to one replica and its answer to out. It ends once no byte has moved for MaxStall.
func (c *Client) transfer(ctx context.Context, replica int, method, path string, body io.Reader, out io.Writer, progress func(int64)) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watchdog := time.AfterFunc(api.MaxStall, func() { cancel(fmt.Errorf("no byte has moved for %v", api.MaxStall)) })
	defer watchdog.Stop()
	if body != nil {
		body = io.TeeReader(body, &tap{Writer: io.Discard, moved: func(total int64) {
			watchdog.Reset(api.MaxStall)
			if progress != nil && ctx.Err() == nil {
				progress(total)
			}
		}})
	}
	resp, err := c.do(ctx, c.bulk, replica, method, path, rand.Text(), body)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return rpc.ReadError(resp)
	}
	_, err = io.Copy(&tap{Writer: out, moved: func(int64) { watchdog.Reset(api.MaxStall) }}, resp.Body)
	return err
}

// tap tells how many bytes have been offered to a writer.
type tap struct {
	io.Writer
	total int64
	moved func(total int64)
}

func (t *tap) Write(p []byte) (int, error) {
	t.total += int64(len(p))
	t.moved(t.total)
	return t.Writer.Write(p)
}
