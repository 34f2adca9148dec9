package picture

import (
	"errors"
	"fmt"
)

// ErrDoubtful comes with ErrUnreadable for a file that only the decoder Strict refuses. It is not ErrDamaged, because it may
// be a camera's habit: it must count against a candidate, or the version would become good on a line whose frames it refuses.
var ErrDoubtful = errors.New("the image may not show the part as it is")

var (
	errLeftOver = doubtful("the JPEG has data left over after its last row, as when a transfer breaks off in the station's buffer",
		"the camera writes such data in whole frames")
	errDeepNegative = doubtful("the TIFF has 16 bits and says that white is zero, which some libraries invert and others do not",
		"the model was trained on inverted levels")
	errOldHelper = fmt.Errorf("the decoder %s needs a newer kestrel-%s; upgrade it on this node", Strict, HelperName)
)

func doubtful(why, unless string) error {
	return causeError{unreadable(`%s; if %s, publish the model with "decoder": %q`, why, unless, Turbo), ErrDoubtful}
}

// doubted is a picture that the decoder Turbo judges and Strict refuses. Versions with either share its decoding.
type doubted struct {
	decoded
	doubt error
}

func (d doubted) input(r *Recipe) ([]byte, error) {
	if r.Decoder == Strict {
		return nil, d.doubt
	}
	return d.decoded.input(r)
}
