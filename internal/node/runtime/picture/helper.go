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
// its input is a file, and its output the height, width and channels of the pixels that it has put in shared memory, and
// then why the JPEG may be broken, or else 0.
const (
	// DoubtLeftOver and DoubtArithmetic are those reasons.
	DoubtLeftOver   = 1
	DoubtArithmetic = 2
	// HelperName is what follows "kestrel-" in the program's name.
	HelperName = "jpeg"
	// SharedFile is the helper's descriptor for the shared memory, which has SharedSize bytes. Only the pages that a
	// picture has touched are real.
	SharedFile = runner.Socket + 1
	SharedSize = 3 * MaxPixels
	// helperTimeout is far above the second that the largest progressive JPEG takes.
	helperTimeout = 5 * time.Second
)

// helper is one process of kestrel-jpeg. It starts with its first JPEG, and ends with the node.
type helper struct {
	process *supervisor.Process
	file    *os.File
	shared  []byte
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
	if err != nil || len(shape) != 4 || shape[2] != 1 && shape[2] != 3 {
		return nil, fmt.Errorf("kestrel-%s gave no picture's shape; upgrade it on this node", HelperName)
	}
	p := &pixels[uint8]{size: image.Pt(int(shape[1]), int(shape[0])), channels: int(shape[2]), levels: h.shared}
	err = checkSize(p.size.X, p.size.Y)
	if shape[3] == DoubtArithmetic {
		return doubted{p, errArithmetic}, err
	}
	if shape[3] != 0 {
		return doubted{p, errLeftOver}, err
	}
	return p, err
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
	if h.shared == nil {
		if err := h.share(); err != nil {
			return fmt.Errorf("get shared memory: %w", err)
		}
	}
	command := supervisor.Command{Program: program, Dir: "/", Files: []*os.File{h.file}}
	h.process, err = supervisor.Start(ctx, command, runner.Load{Protocol: runner.Protocol, File: string(Turbo), Numbered: true})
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
