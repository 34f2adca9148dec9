package folder

import (
	"errors"
	"iter"
	"path"
	"slices"
	"strings"

	"kestrel/internal/plant/reference"
)

// maxUndecided bounds the bytes of an upload's files that are no pictures, which wait until it is known whether any is.
const maxUndecided = 32 << 20

// Sift applies the rules of Read to files of one input each that a browser sends. It notes in f those that it leaves out.
func (f *Folder) Sift(uploads iter.Seq2[reference.Upload, error], truth Truth) iter.Seq2[reference.Upload, error] {
	return func(yield func(reference.Upload, error) bool) {
		s := sieve{Folder: f, truth: truth}
		f.Opaque = true
		for upload, err := range uploads {
			picture := false
			if err == nil {
				picture, err = s.sort(&upload)
			}
			if err != nil {
				yield(upload, err)
				return
			}
			if picture && !yield(upload, nil) {
				return
			}
		}
		for _, upload := range s.undecided {
			if f.isImage(&File{Name: upload.ID}, reference.Raw{}) && !yield(upload, nil) {
				return
			}
		}
	}
}

type sieve struct {
	*Folder
	truth     Truth
	undecided []reference.Upload
	bytes     int
}

// sort reports whether a file is a picture. It sets any other aside.
func (s *sieve) sort(upload *reference.Upload) (picture bool, _ error) {
	if slices.ContainsFunc(strings.Split(upload.ID, "/"), litter) {
		return false, nil
	}
	if err := checkTruth(upload.ID, s.truth.Defective); err != nil {
		return false, err
	}
	// A browser begins each name with the folder that was chosen.
	_, within, _ := strings.Cut(upload.ID, "/")
	class, unknown, err := s.truth.classOf(within)
	if err == nil && len(unknown) > 0 {
		err = &UnknownSubfolders{unknown, s.truth.Defective}
	}
	if err != nil && !slices.Contains(documents, strings.ToLower(path.Ext(upload.ID))) {
		return false, err
	}
	if class != s.truth.Class {
		upload.Class = class
	}
	if !upload.Frame.Opaque() {
		s.Opaque = false
		return true, nil
	}
	s.bytes += upload.Frame.Size()
	if s.bytes > maxUndecided || len(s.undecided) == reference.MaxImported {
		return false, errors.New("too much of the upload is no PNG, JPEG, BMP or TIFF: leave that out, or use 'kestrel plant references add'")
	}
	s.undecided = append(s.undecided, *upload)
	return false, nil
}
