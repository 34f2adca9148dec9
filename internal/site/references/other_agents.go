package references

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/plant/reference"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
)

// The calls between a plant's agents.
const (
	// pathChanges takes a cursor, and gives news.
	pathChanges = "/references/v1/changes"
	// pathCopy takes a copyOrder, and answers once its changes and their images are on the disk.
	pathCopy = "/references/v1/copy"
)

const (
	// maxNews is the most changes in one answer.
	maxNews = 5000
	// callTimeout bounds a call without images, and copyTimeout one that waits for an import's images to be copied.
	callTimeout = 3 * time.Second
	copyTimeout = 2 * time.Minute
	// lackingRetry is the pause before images are asked for again that the other agent lacked too.
	lackingRetry = 10 * time.Second
	// transfers is how many images are fetched or written at once.
	transfers = 8
)

// cursor says which of an agent's changes another has. It holds only for one boot.
type cursor struct {
	Boot uint64 `json:"boot"`
	Seq  uint64 `json:"seq"`
	// Empty says that the asking agent has no references, so that of two new agents neither waits for the other.
	Empty bool `json:"empty,omitempty"`
}

type news struct {
	Changes []change `json:"changes,omitempty"`
	Next    cursor   `json:"next"`
	More    bool     `json:"more,omitempty"`
	// Lacking counts, for each line, the references whose images the agent does not have.
	Lacking map[string]int `json:"lacking,omitempty"`
	// Damaged says that damage has taken references from the agent's catalog, and that nobody has been told.
	Damaged bool `json:"damaged,omitempty"`
}

type copyOrder struct {
	Changes []change `json:"changes"`
	// Tells says that a person gets the answer, and so learns of references that damage has taken.
	Tells bool `json:"tells,omitempty"`
}

// otherAgent is another agent. Its fields need the library's mu.
type otherAgent struct {
	number int
	addr   string
	cursor cursor
	// heard says that a pull since the start has brought its whole catalog, and err how the last one ended.
	heard   bool
	err     error
	more    bool
	damaged bool
	lacking map[string]int
	// uncopied says why the last round of copying left images out, and askAgain is when to try those again.
	uncopied map[plan.Digest]error
	askAgain time.Duration
	// copied says that a round since its catalog came has left out no imported image that it has.
	copied bool
	// reached says that the library has what the agent's last mark names.
	reached bool
	// ahead says that the mark of an agent which has fallen silent names an edit that the library lacks. triedMark is its Serial.
	ahead     bool
	triedMark uint64
}

func (lib *Library) serveChanges(_ context.Context, caller pki.Name, from cursor) (news, error) {
	lib.mu.Lock()
	defer lib.mu.Unlock()
	for _, other := range lib.otherAgents {
		if from.Empty && other.number == caller.Number() {
			other.heard = true
		}
	}
	if from.Boot != lib.boot {
		from.Seq = 0
	}
	changes, reached := lib.catalog.since(from.Seq, maxNews)
	answer := news{Changes: changes, Next: cursor{Boot: lib.boot, Seq: reached}, More: reached < lib.catalog.seq, Lacking: map[string]int{}}
	answer.Damaged = lib.hidesReferences()
	for name := range lib.catalog.lines {
		if n := len(lib.catalog.lacking(name)); n > 0 {
			answer.Lacking[name] = n
		}
	}
	return answer, nil
}

// pull merges what is new in another agent's catalog.
func (lib *Library) pull(ctx context.Context, other *otherAgent) error {
	for {
		lib.mu.Lock()
		from := other.cursor
		from.Empty = lib.catalog.seq == 0
		lib.mu.Unlock()
		call, cancel := context.WithTimeout(ctx, callTimeout)
		answer, err := rpc.Call[news](call, lib.Client, other.addr, pathChanges, from)
		cancel()
		lib.mu.Lock()
		for _, ch := range answer.Changes {
			lib.catalog.merge(ch)
		}
		if err == nil {
			other.cursor, other.lacking, other.damaged = answer.Next, answer.Lacking, answer.Damaged
		}
		other.err, other.more = err, answer.More
		if err == nil && !answer.More {
			other.heard, other.ahead = true, false
		}
		lib.mu.Unlock()
		if !answer.More {
			return err
		}
	}
}

// catchUp is called before a person's change or question, so that it builds on those that the other agents took.
func (lib *Library) catchUp(ctx context.Context) {
	for _, other := range lib.otherAgents {
		lib.mu.Lock()
		silent := errors.Is(other.err, context.DeadlineExceeded)
		lib.mu.Unlock()
		if !silent {
			_ = lib.pull(ctx, other) // the peer notes a failure
		}
	}
}

// copyLacking fetches the images that the catalog names and the disk lacks.
func (lib *Library) copyLacking(ctx context.Context, p *plan.Plan, other *otherAgent) {
	var entries []entry
	lib.mu.Lock()
	due := other.heard && other.err == nil && clock.Now() >= other.askAgain
	if due {
		for name := range lib.catalog.lines {
			entries = append(entries, lib.catalog.lacking(name)...)
		}
	}
	lib.mu.Unlock()
	if !due {
		return
	}
	slices.SortFunc(entries, func(a, b entry) int {
		return compareBool(a.Origin == reference.Collected, b.Origin == reference.Collected)
	})
	skipped, err := lib.copyImages(ctx, p, other.addr, entries)
	lib.mu.Lock()
	defer lib.mu.Unlock()
	if err != nil || cmp.Or(skipped...) != nil {
		other.askAgain = clock.Now() + lackingRetry
	}
	if err != nil {
		return
	}
	other.uncopied = map[plan.Digest]error{}
	copied := true
	for i, e := range entries {
		other.uncopied[e.Image] = skipped[i]
		copied = copied && (e.Origin != reference.Imported || !errors.Is(skipped[i], errNoRoom))
	}
	other.copied = other.copied || copied
}

// findImage returns an encoded frame from the disk, or else from another agent. Its error is a 404 only if all lack it.
func (lib *Library) findImage(ctx context.Context, image plan.Digest, others []*otherAgent) ([]byte, error) {
	encoded, failure := lib.readImage(image)
	for i := 0; failure != nil && i < len(others); i++ {
		var err error
		if encoded, err = reference.FetchEncoded(ctx, lib.Client, others[i].addr, image); rpc.StatusOf(err) != http.StatusNotFound {
			failure = err
		}
	}
	return encoded, failure
}

var errNoRoom = rpc.Errorf(http.StatusInsufficientStorage,
	"the site agent's disk has under %d GiB free, which records and models need", importRoom>>30)

// copyImages fetches those of the entries' images that the disk lacks. It skips those that the other agent lacks too, or
// that the disk has no room for, and says for each entry which it was.
func (lib *Library) copyImages(ctx context.Context, p *plan.Plan, addr string, entries []entry) (skipped []error, _ error) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(transfers)
	skipped = make([]error, len(entries))
	for i, e := range entries {
		group.Go(func() error {
			if ctx.Err() != nil || e.Removed || lib.hasImage(e.Image) {
				return ctx.Err()
			}
			if !lib.hasRoom(p, e.Origin, e.Size) {
				skipped[i] = errNoRoom
				return nil
			}
			encoded, err := reference.FetchEncoded(ctx, lib.Client, addr, e.Image)
			if rpc.StatusOf(err) == http.StatusNotFound {
				skipped[i] = err
				return nil
			}
			if err != nil {
				return err
			}
			return lib.writeImage(e.Image, encoded)
		})
	}
	return skipped, group.Wait()
}

// commit saves a person's changes, which are in the catalog already, and has another agent save them too.
func (lib *Library) commit(ctx context.Context, order copyOrder) (copies reference.Copies, err error) {
	if err := lib.save(); err != nil {
		return reference.Copies{}, fmt.Errorf("cannot save the list of references: %w", err)
	}
	if order.Tells {
		if copies.Lost, err = lib.answerDamage(); err != nil {
			return copies, err
		}
	}
	if slices.ContainsFunc(order.Changes, func(ch change) bool { return ch.Edit != nil }) {
		lib.leaveMark(ctx, true)
	}
	var failures []error
	lib.mu.Lock()
	others := lib.others()
	lib.mu.Unlock()
	for _, other := range others {
		lib.mu.Lock()
		err := other.err
		lib.mu.Unlock()
		if err == nil {
			call, cancel := context.WithTimeout(ctx, copyTimeout)
			var theirs reference.Copies
			theirs, err = rpc.Call[reference.Copies](call, lib.Client, other.addr, pathCopy, order)
			copies.Lost = max(copies.Lost, theirs.Lost)
			cancel()
		}
		if err == nil {
			return copies, nil
		}
		failures = append(failures, fmt.Errorf("%s: %s", other.addr, rpc.Plainly(err)))
	}
	if len(failures) == 0 {
		return copies, nil // a plant that has chosen one agent has only one disk
	}
	copies.Uncopied = errors.Join(failures...).Error()
	return copies, nil
}

func (lib *Library) serveCopy(ctx context.Context, from pki.Name, order copyOrder) (copies reference.Copies, _ error) {
	p := lib.plan.Load()
	if p == nil || from.Number() > len(lib.Agents) {
		return copies, errNoPlan
	}
	lib.adding.RLock()
	defer lib.adding.RUnlock()
	var entries []entry
	for _, ch := range order.Changes {
		if ch.Entry != nil {
			entries = append(entries, *ch.Entry)
		}
	}
	// The images come first. Otherwise the line's set would lack them meanwhile, and copyLacking would fetch them too.
	skipped, err := lib.copyImages(ctx, p, lib.Agents[from.Number()-1], entries)
	lib.mu.Lock()
	for _, ch := range order.Changes {
		lib.catalog.merge(ch)
	}
	lib.mu.Unlock()
	if err = errors.Join(err, cmp.Or(skipped...), lib.save()); err == nil && order.Tells {
		copies.Lost, err = lib.answerDamage()
	}
	return copies, err
}
