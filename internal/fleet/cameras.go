package fleet

import "kestrel/internal/platform/yamlfile"

// Cameras says what a line's cameras do to whole frames that would otherwise look broken. Nodes then judge such frames as
// any other. Each is off by default, because it also lets through frames that can pass a defect. Set one only for a camera
// whose sound frames are refused or marked. See journal/doubtful-frames.md.
type Cameras struct {
	// TrailingBytes says that they leave data between a JPEG's last row and its end marker.
	TrailingBytes bool `json:"spare_bytes,omitempty"`
	// WhiteIsZero says that their 16-bit TIFFs rightly say so, and that the models were trained on the inverted levels.
	WhiteIsZero bool `json:"white_is_zero,omitempty"`
}

func readCameras(v yamlfile.Value) Cameras {
	f := v.Fields("spare_bytes", "white_is_zero")
	return Cameras{TrailingBytes: f["spare_bytes"].Bool(), WhiteIsZero: f["white_is_zero"].Bool()}
}
