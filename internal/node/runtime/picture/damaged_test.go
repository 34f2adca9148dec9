package picture

import (
	"bytes"
	"errors"
	"image"
	"image/png"
	"testing"

	"kestrel/oip"
)

func TestOnlyAFileThatDoesNotDecodeIsDamaged(t *testing.T) {
	var file bytes.Buffer
	if err := png.Encode(&file, image.NewGray(image.Rect(0, 0, 4, 4))); err != nil {
		t.Fatal(err)
	}
	recipe := &Recipe{Decoder: Turbo, Colors: Gray, Size: image.Pt(8, 8)}
	for length, want := range map[int]bool{3: true, 40: true, file.Len(): false} {
		frame := &Frame{Tensor: oip.Tensor{Datatype: "BYTES", Data: file.Bytes()[:length]}}
		if _, err := recipe.Input(t.Context(), frame); !errors.Is(err, ErrUnreadable) || errors.Is(err, ErrDamaged) != want {
			t.Errorf("the first %d bytes of a picture of another size: %v", length, err)
		}
		frame.Close()
	}
}
