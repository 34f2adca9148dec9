package ledger

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strconv"
	"time"

	"kestrel/internal/plant/part/seglog"
	"kestrel/internal/platform/durable"
	"kestrel/internal/rpc"
	"kestrel/internal/site/ledger/archive"
	"kestrel/internal/site/ledger/coverage"
)

// pathFile, between a plant's agents, takes a posted fileName, and gives that sealed file of records.
const pathFile = "/parts/v1/file"

// transferStall is how long a file's sender may be silent.
const transferStall = 10 * time.Second

// fileName names the sealed file that has the log from one position to another. A merge may replace it at any time.
type fileName struct {
	After seglog.Position `json:"after"`
	End   seglog.Position `json:"end"`
	Size  int64           `json:"size"`
}

// offer describes the sealed file that a page is a small part of. The caller can then pass over it, or copy it whole.
type offer struct {
	fileName
	Blocks coverage.Map `json:"blocks"`
	// Age is how much of its retention has passed.
	Age time.Duration `json:"age"`
	// Owed says that the sender has yet to publish some of it.
	Owed bool `json:"owed,omitempty"`
}

// offerAfter needs the turn.
func (l *Ledger) offerAfter(p seglog.Position) *offer {
	f, through, sealed := l.records.SealedAfter(p)
	if !sealed {
		return nil
	}
	return &offer{fileName: fileName{p, through, f.Size}, Blocks: f.Blocks(), Age: l.ageOf(recordsName, f)}
}

func (l *Ledger) serveFile(w http.ResponseWriter, r *http.Request) {
	var name fileName
	if err := json.NewDecoder(r.Body).Decode(&name); err != nil {
		rpc.WriteError(w, rpc.Errorf(http.StatusBadRequest, "%v", err))
		return
	}
	f, through, sealed := l.records.SealedAfter(name.After)
	if !sealed || through != name.End || f.Size != name.Size {
		rpc.WriteError(w, rpc.Errorf(http.StatusNotFound, "the file has been merged, or has expired"))
		return
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Content-Length", strconv.FormatInt(f.Size, 10)) // so that a merge meanwhile does not pass for damage
	_, _ = io.Copy(w, f.Bytes())
}

// takeOffer reports whether the agent has all that it needs of a file, so that the pull can go on after it. A file that it
// lacks little of or has no room for, or that is damaged, comes block by block.
func (p *puller) takeOffer(ctx context.Context, o *offer) (taken bool, _ error) {
	if o == nil || o.End == p.declined {
		return false, nil
	}
	var lacking uint64
	if err := p.withTurn(ctx, func() error { lacking = p.state.Stored.Lacking(o.Blocks); return nil }); err != nil || lacking == 0 {
		return err == nil, err
	}
	if free := p.free(p.Dir); lacking > (coverage.Map{}).Lacking(o.Blocks)/2 && (free < 0 || free > o.Size+modelRoom) {
		p.freshness.pulled(p.otherAgent, true, true)
		if err := p.copyFile(ctx, o); !errors.Is(err, durable.ErrDamaged) {
			return err == nil, err
		}
		p.declined = o.End
	}
	return false, nil
}

func (p *puller) copyFile(ctx context.Context, o *offer) error {
	draft, err := p.download(ctx, o.fileName)
	if err != nil {
		return err
	}
	return p.commit(ctx, draft, func(draft *archive.Draft) error {
		p.fallBehind()
		if err := p.records.Commit(draft); err != nil {
			return err
		}
		p.state.Stored.Merge(draft.File().Blocks())
		p.state.Ended[fileKey(recordsName, draft.File())] = p.state.Age - o.Age
		p.state.Records, p.saveSoon = p.records.End(), true
		if o.Owed {
			return nil
		}
		return p.settle(stretch{End: draft.File().End})
	})
}

func (p *puller) download(ctx context.Context, name fileName) (draft *archive.Draft, _ error) {
	request, _ := json.Marshal(name) // numbers always encode
	err := p.fetch(ctx, pathFile, request, func(body io.Reader) (err error) {
		draft, err = p.records.Copy(io.LimitReader(body, name.Size))
		return err
	})
	return draft, err
}

// fetch reads an answer of any length.
func (p *puller) fetch(ctx context.Context, path string, request []byte, read func(io.Reader) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stall := time.AfterFunc(transferStall, cancel)
	defer stall.Stop()
	body, err := rpc.Open(ctx, p.Client, "", http.MethodPost, p.otherAgent, path, request)
	if err != nil {
		return err
	}
	defer body.Close()
	return read(stallingReader{body, stall})
}

// stallingReader runs a timer while it waits.
type stallingReader struct {
	io.Reader
	stall *time.Timer
}

func (r stallingReader) Read(buf []byte) (int, error) {
	r.stall.Reset(transferStall)
	defer r.stall.Stop()
	return r.Reader.Read(buf)
}
