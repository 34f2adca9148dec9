package reference

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"kestrel/internal/plan"
	"kestrel/internal/rpc"
	"kestrel/oip"
)

// frameFormat is the version of a Frame's encoding: one line of JSON, and then the data of each input.
const frameFormat = 1

// MaxFrame bounds an encoded Frame. It has room for the most that a station can send, and the header.
const MaxFrame = oip.MaxBody + 1<<20

// Frame is what a station sends for one part: a picture or a tensor from each camera.
type Frame []oip.Tensor

type frameHeader struct {
	Format int           `json:"format"`
	Inputs []inputHeader `json:"inputs"`
}

type inputHeader struct {
	Name     string  `json:"name"`
	Datatype string  `json:"datatype"`
	Shape    []int64 `json:"shape"`
	Size     int     `json:"size"`
}

// Size returns the bytes of the inputs' data.
func (f Frame) Size() (size int) {
	for _, in := range f {
		size += len(in.Data)
	}
	return size
}

// Input returns the input with this name, or for no name the first.
func (f Frame) Input(name string) (oip.Tensor, error) {
	i := slices.IndexFunc(f, func(in oip.Tensor) bool { return name == "" || in.Name == name })
	if i < 0 {
		return oip.Tensor{}, rpc.Errorf(http.StatusNotFound, "the part has no input %.80q", name)
	}
	return f[i], nil
}

// SentAs returns the frames by which a station that gives its inputs these names, in this order, could send the same images:
// in their own shapes, and as a batch of one.
func (f Frame) SentAs(names []string) []Frame {
	if len(names) != len(f) {
		return nil
	}
	var plain, batch Frame
	for _, name := range names {
		i := slices.IndexFunc(f, func(in oip.Tensor) bool { return len(f) == 1 || in.Name == name })
		if i < 0 {
			return nil
		}
		in := f[i]
		in.Name = name
		plain = append(plain, in)
		in.Shape = slices.Concat([]int64{1}, in.Shape)
		batch = append(batch, in)
	}
	return []Frame{plain, batch}
}

// Encode returns the frame as it is stored and sent. The result shares no memory with it.
func (f Frame) Encode() []byte {
	header := frameHeader{Format: frameFormat}
	for _, in := range f {
		header.Inputs = append(header.Inputs, inputHeader{in.Name, in.Datatype, in.Shape, len(in.Data)})
	}
	line, _ := json.Marshal(header) // strings and numbers always encode
	encoded := make([]byte, 0, len(line)+1+f.Size())
	encoded = append(append(encoded, line...), '\n')
	for _, in := range f {
		encoded = append(encoded, in.Data...)
	}
	return encoded
}

// DecodeFrame reads what Encode returned, and shares its memory.
func DecodeFrame(encoded []byte) (Frame, error) {
	line, data, _ := bytes.Cut(encoded, []byte{'\n'})
	var header frameHeader
	if err := json.Unmarshal(line, &header); err != nil {
		return nil, fmt.Errorf("read a reference's header: %w", err)
	}
	if header.Format > frameFormat {
		return nil, fmt.Errorf("the reference has format %d, and this release reads up to %d", header.Format, frameFormat)
	}
	var frame Frame
	for _, in := range header.Inputs {
		if in.Size < 0 || in.Size > len(data) {
			return nil, errors.New("the reference is cut short")
		}
		frame = append(frame, oip.Tensor{Name: in.Name, Datatype: in.Datatype, Shape: in.Shape, Data: data[:in.Size:in.Size]})
		data = data[in.Size:]
	}
	if len(frame) == 0 {
		return nil, errors.New("the reference has no image")
	}
	return frame, nil
}

// DigestOf returns the hash by which an encoded Frame is stored and fetched.
func DigestOf(encoded []byte) plan.Digest { return sha256.Sum256(encoded) }

// Content returns a hash of the inputs' data, whatever their names, order and shapes.
func (f Frame) Content() plan.Digest {
	var sums [][]byte
	for _, in := range f {
		sum := sha256.Sum256(in.Data)
		sums = append(sums, sum[:])
	}
	slices.SortFunc(sums, bytes.Compare)
	return sha256.Sum256(bytes.Join(sums, nil))
}

// Opaque reports whether the frame has neither a picture's file nor a raw frame, as those of a lab have not.
func (f Frame) Opaque() bool {
	return !slices.ContainsFunc(f, func(in oip.Tensor) bool { return in.Datatype != "BYTES" || PictureType(in.Data) != "" })
}

// SignatureSize is how many of a file's first bytes PictureType needs.
const SignatureSize = 18

// signatures are the first bytes of the picture files that nodes decode.
var signatures = []struct{ start, kind string }{
	{"\x89PNG\r\n\x1a\n", "png"}, {"\xff\xd8\xff", "jpeg"}, {"II*\x00", "tiff"}, {"MM\x00*", "tiff"},
}

// PictureType returns "png", "jpeg", "bmp" or "tiff" for the start of such a file, and otherwise "".
func PictureType(start []byte) string {
	// Text can begin with BM too. A BMP goes on to give the length of a header, which is short.
	if len(start) >= SignatureSize && string(start[:2]) == "BM" && string(start[15:SignatureSize]) == "\x00\x00\x00" {
		return "bmp"
	}
	for _, s := range signatures {
		if bytes.HasPrefix(start, []byte(s.start)) {
			return s.kind
		}
	}
	return ""
}
