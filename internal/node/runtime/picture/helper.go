package picture

import (
	"context"
	"errors"
	"fmt"
	"image"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"kestrel/internal/node/runtime/supervisor"
	"kestrel/runner"
)

// The helper is kestrel-jpeg, which keeps cgo and the crashes of C code out of the node. It speaks the runner protocol:
// its input is a file, and its output the height, width and channels of the pixels that it has put in shared memory.
const (
	// HelperName is what follows "kestrel-" in the program's name.
	HelperName = "jpeg"
	// SharedFile is the helper's descriptor for the shared memory, which has SharedSize bytes. Only the pages that a
	// picture has touched are real.
	SharedFile = runner.Socket + 1
	SharedSize = 3 * MaxPixels
	// AskForDoubt is the order's options. The helper then adds a fourth number to its output, which is 1 for a JPEG that may
	// be broken. A node of release 2 would refuse that number, and a helper of release 2 gives none.
	AskForDoubt = `{"doubt":true}`
	// HelperIsStrict is a line in the output of --version, from a helper that gives the number.
	HelperIsStrict = "decoder " + string(Strict) + ": ready"
	// helperTimeout is far above the second that the largest progressive JPEG takes.
	helperTimeout = 5 * time.Second
)

// helper is one process of kestrel-jpeg. It starts with its first JPEG, and ends with the node.
type helper struct {
	process *supervisor.Process
	// program is the process's file, and installed what that was at its start.
	program   string
	installed os.FileInfo
	file      *os.File
	shared    []byte
}

// decode returns pixels that are valid until its next call.
func (h *helper) decode(file []byte) (decoded, error) {
	reply, err := h.ask(file)
	if _, refused := errors.AsType[runner.Refusal](err); err != nil && !refused {
		// The process may have died before this frame came.
		reply, err = h.ask(file)
	}
	if refusal, refused := errors.AsType[runner.Refusal](err); refused {
		return nil, damaged("%s", refusal)
	}
	if err != nil {
		return nil, fmt.Errorf("decode a JPEG: %w", err)
	}
	shape, err := runner.Floats(reply)
	if err != nil || len(shape) < 3 || shape[2] != 1 && shape[2] != 3 {
		return nil, fmt.Errorf("kestrel-%s gave no picture's shape", HelperName)
	}
	p := &pixels[uint8]{size: image.Pt(int(shape[1]), int(shape[0])), channels: int(shape[2]), levels: h.shared}
	err = checkSize(p.size.X, p.size.Y)
	switch {
	case len(shape) == 3 && h.replaced():
		// The node reports the helper on its disk, so HQ may give it a version that needs that one.
		_ = h.process.Close() // it has answered, and is of no more use
		h.process = nil
		return h.decode(file)
	case len(shape) == 3:
		return doubted{p, errOldHelper}, err
	case shape[3] != 0:
		return doubted{p, errLeftOver}, err
	}
	return p, err
}

// replaced reports whether another program has been installed in the place of the running one.
func (h *helper) replaced() bool {
	now, err := os.Stat(h.program)
	return err == nil && (!os.SameFile(now, h.installed) || !now.ModTime().Equal(h.installed.ModTime()))
}

func (h *helper) ask(file []byte) ([]byte, error) {
	// Several versions may wait for this frame, so the wait is bounded by none of theirs.
	ctx, cancel := context.WithTimeout(context.Background(), helperTimeout)
	defer cancel()
	if h.process == nil {
		if err := h.start(ctx); err != nil {
			// A refusal to start is no fault of the frame, so it must not be matched as one.
			return nil, errors.New(err.Error())
		}
	}
	reply, err := h.process.WarmUp(ctx, file)
	if _, refused := errors.AsType[runner.Refusal](err); err != nil && !refused {
		err = errors.Join(err, h.process.Close())
		h.process = nil
	}
	return reply, err
}

func (h *helper) start(ctx context.Context) error {
	program, err := supervisor.Find(HelperName)
	if err != nil {
		return fmt.Errorf("this version's decoder needs the program kestrel-%s; install it on this node", HelperName)
	}
	h.program = program
	if h.installed, err = os.Stat(program); err != nil {
		return err
	}
	if h.shared == nil {
		if err := h.share(); err != nil {
			return fmt.Errorf("get shared memory: %w", err)
		}
	}
	command := supervisor.Command{Program: program, Dir: "/", Files: []*os.File{h.file}}
	h.process, err = supervisor.Start(ctx, command, runner.Load{Protocol: runner.Protocol, File: string(Turbo), Options: []byte(AskForDoubt)})
	return err
}

func (h *helper) share() (err error) {
	if h.file, err = memoryFile(); err != nil {
		return err
	}
	if err = h.file.Truncate(SharedSize); err == nil {
		h.shared, err = unix.Mmap(int(h.file.Fd()), 0, SharedSize, unix.PROT_READ, unix.MAP_SHARED)
	}
	if err != nil {
		return errors.Join(err, h.file.Close())
	}
	return nil
}
