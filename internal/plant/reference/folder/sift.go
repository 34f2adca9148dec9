package folder

import (
	"errors"
	"iter"
	"slices"
	"strings"

	"kestrel/internal/plant/reference"
)

// maxUndecided bounds the bytes of an upload's files that are no pictures, which wait until it is known whether any is.
const maxUndecided = 32 << 20

// Sift applies the rules of Read to files of one input each that a browser sends. It notes in f those that it leaves out.
func (f *Folder) Sift(uploads iter.Seq2[reference.Upload, error], defective bool) iter.Seq2[reference.Upload, error] {
	return func(yield func(reference.Upload, error) bool) {
		var undecided []File
		var waiting []reference.Upload
		bytes := 0
		f.Opaque = true
		for upload, err := range uploads {
			if err == nil && slices.ContainsFunc(strings.Split(upload.ID, "/"), litter) {
				continue
			}
			if err == nil {
				err = checkTruth(upload.ID, defective)
			}
			if err != nil {
				yield(upload, err)
				return
			}
			if !upload.Frame.Opaque() {
				f.Opaque = false
				if !yield(upload, nil) {
					return
				}
				continue
			}
			bytes += upload.Frame.Size()
			if bytes > maxUndecided || len(undecided) >= reference.MaxImported {
				f.refuse(upload.ID, errors.New("too much of the upload is no picture: use 'kestrel plant references add'"))
			} else {
				undecided, waiting = append(undecided, File{Name: upload.ID}), append(waiting, upload)
			}
			if len(f.Refused) > reference.MaxImported {
				yield(upload, errors.New("too many of the files are no pictures"))
				return
			}
		}
		for i, file := range undecided {
			if f.isImage(&file, reference.Raw{}) && !yield(waiting[i], nil) {
				return
			}
		}
	}
}
