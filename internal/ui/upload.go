package ui

import (
	"errors"
	"io"
	"mime/multipart"
	"net/http"
	"net/url"

	"kestrel/internal/api"
	"kestrel/internal/rpc"
)

// Upload is a form with files, which are read as they arrive.
type Upload struct {
	// Fields are those that stand before the first file in the form.
	Fields url.Values
	form   *multipart.Reader
	first  *multipart.Part
}

// NextRawPart returns the next file, or io.EOF. It passes over a field in which no file was chosen.
func (u *Upload) NextRawPart() (*multipart.Part, error) {
	if first := u.first; first != nil {
		u.first = nil
		return first, nil
	}
	for {
		part, err := u.form.NextRawPart()
		if err != nil || part.FileName() != "" {
			return part, err
		}
	}
}

func readUpload(r *http.Request) (_ *Upload, err error) {
	u := &Upload{Fields: url.Values{}}
	if u.form, err = r.MultipartReader(); err != nil {
		return nil, err
	}
	const maxFields = 32
	room := int64(maxForm)
	for range maxFields {
		part, err := u.form.NextRawPart()
		if err == io.EOF { //nolint:errorlint // a wrapped EOF means that the form was cut short
			return nil, errors.New("no file was chosen")
		}
		if err != nil {
			return nil, err
		}
		if part.FileName() != "" {
			u.first = part
			return u, nil
		}
		value, err := io.ReadAll(io.LimitReader(part, room))
		if err != nil {
			return nil, err
		}
		room -= int64(len(value))
		if room == 0 {
			return nil, errors.New("its fields are too long")
		}
		u.Fields.Add(part.FormName(), string(value))
	}
	return nil, errors.New("it has too many fields")
}

// Receive adds the action of a form with files. It answers with a page, so sending the form again must be harmless.
func (room *Room) Receive(path string, receive func(*Visit, *Upload) (Page, error)) {
	const maxUpload = 64 << 30 // whoever reads the files has limits of their own
	room.mux.HandleFunc("POST "+path, room.guardUpTo(maxUpload, room.signedIn(func(w http.ResponseWriter, v *Visit) error {
		v.Body = rpc.Patient(w, v.Body, api.MaxStall)
		upload, err := readUpload(v.Request)
		if err != nil {
			return rpc.Errorf(http.StatusBadRequest, "read the form: %v", err)
		}
		page, err := receive(v, upload)
		if err == nil {
			room.render(w, v, http.StatusOK, page)
		}
		return err
	})))
}
