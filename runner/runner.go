// Package runner is the protocol between a node and the child process that runs one model. docs/runners.md states it
// for runners in other languages.
package runner

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/signal"
	"slices"
	"syscall"
)

const (
	// Protocol has one input, and one output as a list of floats. A node uses it for every model that needs no more.
	Protocol = 1
	// TensorProtocol has several inputs, and several outputs with their datatypes and shapes.
	TensorProtocol = 2
	// Socket is the runner's file descriptor for the protocol. Libraries print on stdout, so that would not do.
	Socket = 3
	// EnvCandidate is set to 1 in a runner's environment while its version is on trial, for runners that make no Objection.
	EnvCandidate = "KESTREL_CANDIDATE"
	// EnvBundled is set to 1 for a runner that has come in the model's folder. It should then use no library of the host's in place of its own.
	EnvBundled = "KESTREL_BUNDLED"
	// EnvCache names a folder for what a runner compiles from this model. The node keeps it as long as the model, and empties
	// it after a load that has failed. It is not set if the disk has no room for it.
	EnvCache = "KESTREL_CACHE"
	// NumberSize is the length of the number that starts each part's frame and its reply, once a runner has agreed to that.
	NumberSize = 8
	// MaxFrame is the most bytes in a frame, besides that number.
	MaxFrame = 256 << 20
)

// The first byte of a reply.
const (
	replyOK byte = iota
	replyError
)

// Load is the node's first message. The runner's working directory is the model's folder.
type Load struct {
	Protocol int    `json:"protocol"`
	File     string `json:"file"`
	// Input and Output are set in Protocol, and Inputs and Outputs in TensorProtocol.
	Input   Input    `json:"input,omitzero"`
	Output  string   `json:"output,omitempty"`
	Inputs  []Input  `json:"inputs,omitempty"`
	Outputs []string `json:"outputs,omitempty"`
	// Options is an object from model.json, whose fields are the runner's own.
	Options json.RawMessage `json:"options"`
	// Numbered offers to number the parts.
	Numbered bool `json:"numbered,omitempty"`
	// Random says that the model draws random numbers on purpose.
	Random bool `json:"random,omitempty"`
}

// Loaded is the body of the reply to Load. A runner may leave it out.
type Loaded struct {
	// Numbered takes the node's offer.
	Numbered  bool      `json:"numbered,omitempty"`
	Objection Objection `json:"objection,omitempty"`
	// Version says which runner and library this is, for people.
	Version string `json:"version,omitempty"`
	// Lowest and Highest bound the values of the first output, for any input, if the runner knows that.
	// The node objects to a threshold beyond them.
	Lowest  *float64 `json:"lowest,omitempty"`
	Highest *float64 `json:"highest,omitempty"`
}

// Version is what Serve and ServeTensors tell the node that this runner is, such as "ONNX Runtime 1.24.2". Set it by the end of
// the load. The node logs it.
var Version string

// Objection says why a model that runs may give wrong verdicts. The node then refuses a candidate, and marks the verdicts
// of any other version, since its line may have nothing else. A load returns it as its error, beside the loaded model.
type Objection string

func (o Objection) Error() string { return string(o) }

// ErrOutOfStep means that a reply is not the one for the part that was sent last.
var ErrOutOfStep = errors.New("gave more than one reply to a request, which breaks the protocol")

// Input describes a tensor that every later message holds.
type Input struct {
	Name     string  `json:"name"`
	Datatype string  `json:"datatype"`
	Shape    []int64 `json:"shape"`
}

// Refusal is an error that a runner reported. The runner still works.
type Refusal string

func (r Refusal) Error() string { return string(r) }

// WriteFrame sends the parts as one frame.
func WriteFrame(w io.Writer, parts ...[]byte) error {
	frame := append(net.Buffers{Length(parts...)}, parts...)
	// An empty write would fail if the reader has taken all that it needs, and gone.
	frame = slices.DeleteFunc(frame, func(part []byte) bool { return len(part) == 0 })
	_, err := frame.WriteTo(w)
	return err
}

// Length returns the bytes that start a frame of these parts.
func Length(parts ...[]byte) []byte {
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	return binary.LittleEndian.AppendUint32(nil, uint32(size))
}

// readFrame reuses buffer if it is large enough.
func readFrame(r io.Reader, buffer []byte) ([]byte, error) {
	var size uint32
	if err := binary.Read(r, binary.LittleEndian, &size); err != nil {
		return nil, err
	}
	if size == 0 || size > MaxFrame+NumberSize {
		return nil, fmt.Errorf("a frame of %d bytes breaks the protocol", size)
	}
	buffer = slices.Grow(buffer[:0], int(size))[:size]
	_, err := io.ReadFull(r, buffer)
	return buffer, err
}

// ReadReply returns the body of the runner's next reply. After any error but a Refusal the stream is useless.
func ReadReply(r io.Reader) ([]byte, error) { return ReadReplyTo(r, nil) }

// ReadReplyTo is ReadReply for a reply that must start with its part's number.
func ReadReplyTo(r io.Reader, number []byte) ([]byte, error) {
	frame, err := readFrame(r, nil)
	if err != nil {
		return nil, err
	}
	frame, found := bytes.CutPrefix(frame, number)
	if !found || len(frame) == 0 {
		return nil, ErrOutOfStep
	}
	switch status, body := frame[0], frame[1:]; {
	case status == replyError:
		return nil, Refusal(fmt.Sprintf("%.1000s", body))
	case status != replyOK:
		return nil, fmt.Errorf("a reply with status %d and %d bytes breaks the protocol", status, len(body))
	default:
		return body, nil
	}
}

// Floats returns the values in the body of a reply in Protocol.
func Floats(body []byte) ([]float32, error) {
	if len(body)%4 != 0 {
		return nil, fmt.Errorf("a reply of %d bytes breaks the protocol", len(body))
	}
	values := make([]float32, len(body)/4)
	_, err := binary.Decode(body, binary.LittleEndian, values)
	return values, err
}

// Infer runs a loaded model on the bytes of one input, which it must not keep, and returns the output's values.
type Infer func(input []byte) ([]float32, error)

// Serve is the runner's side of Protocol. It loads the model, and answers the node until that hangs up.
func Serve(load func(Load) (Infer, error)) error {
	return serve(Protocol, func(order Load) (answer, error) {
		infer, err := load(order)
		return func(frame []byte) ([][]byte, error) {
			values, err := infer(frame)
			if err != nil {
				return nil, err
			}
			return encodeFloats(values)
		}, err
	})
}

func encodeFloats(values []float32) ([][]byte, error) {
	body, err := binary.Append(nil, binary.LittleEndian, values)
	return [][]byte{body}, err
}

// answer returns the pieces of the reply's body for one part.
type answer func(frame []byte) ([][]byte, error)

func serve(newest int, load func(Load) (answer, error)) error {
	// A service manager signals all of a service's processes at once. A runner that went first would look like a crash.
	signal.Ignore(syscall.SIGTERM, syscall.SIGINT)
	node := os.NewFile(Socket, "the node's socket")
	if info, err := node.Stat(); err != nil || info.Mode().Type() != os.ModeSocket {
		return errors.New("this program is started by a node, not by hand")
	}
	frame, err := readFrame(node, nil)
	if err != nil {
		return err
	}
	infer, loaded, err := start(frame, newest, load)
	text, _ := json.Marshal(loaded) // a flag and a string always encode
	if err := errors.Join(err, reply(node, nil, [][]byte{text}, err)); err != nil {
		return err
	}
	head := 0
	if loaded.Numbered {
		head = NumberSize
	}
	for {
		if frame, err = readFrame(node, frame); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if len(frame) <= head {
			return errors.New("the node has sent a part without its number")
		}
		body, err := infer(frame[head:])
		if err := reply(node, frame[:head], body, err); err != nil {
			return err
		}
	}
}

func start(frame []byte, newest int, load func(Load) (answer, error)) (answer, Loaded, error) {
	var order Load
	if err := json.Unmarshal(frame, &order); err != nil {
		return nil, Loaded{}, err
	}
	if order.Protocol < Protocol || order.Protocol > newest {
		return nil, Loaded{}, fmt.Errorf("the model needs protocol %d, and this runner speaks up to %d; install a newer runner", order.Protocol, newest)
	}
	infer, err := load(order)
	objection, objects := errors.AsType[Objection](err)
	if objects {
		err = nil
	}
	return infer, Loaded{Numbered: order.Numbered, Objection: objection, Version: Version}, err
}

func reply(w io.Writer, number []byte, body [][]byte, failure error) error {
	if failure != nil {
		return WriteFrame(w, number, []byte{replyError}, []byte(failure.Error()))
	}
	return WriteFrame(w, slices.Insert(body, 0, number, []byte{replyOK})...)
}

// Home is where packages put runners and their libraries.
const Home = "/usr/lib/kestrel"
