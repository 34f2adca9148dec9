package durable

import "errors"

// RefuseNewer fails only if the file has a later format. It is for the start of a program that can do without the file.
func RefuseNewer(path string, format int) error {
	if err := Load(path, format, new(any)); errors.Is(err, ErrNewerFormat) {
		return err
	}
	return nil
}
