package plan

// Upgrade is a plant's standing order about the build of kestrel that its machines run. The zero value is no order.
type Upgrade struct {
	Build string `json:"build"`
	// Model is the build's files, which travel like a version's.
	Model Model `json:"model"`
	// Epoch is that at which the order was given. A machine tries each order once.
	Epoch Epoch `json:"epoch"`
	// Back turns the order into "leave this build": each machine that runs it returns to its previous one.
	Back bool `json:"back,omitempty"`
	// Emergency ignores change windows and freezes.
	Emergency bool `json:"emergency,omitempty"`
	// AllowStop lets a line's only node restart.
	AllowStop bool `json:"allow_stop,omitempty"`
}
