package rpc

// Parcel is a bounded part of a stored model, on its way to a machine that cannot call the sender and so cannot fetch it.
type Parcel struct {
	Manifest []byte `json:"manifest,omitempty"`
	// Chunks goes by their numbers in the manifest.
	Chunks map[int][]byte `json:"chunks,omitempty"`
}

// Lack answers a Parcel with what the next should hold. It is empty once no more is wanted.
type Lack struct {
	Manifest bool  `json:"manifest,omitempty"`
	Chunks   []int `json:"chunks,omitempty"`
}

// Empty reports whether no more is wanted.
func (l Lack) Empty() bool { return !l.Manifest && len(l.Chunks) == 0 }
