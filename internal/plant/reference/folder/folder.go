// Package folder finds the references in a folder of images, as people keep them.
package folder

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"mime/multipart"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"unicode"

	"kestrel/internal/plant/labelfile"
	"kestrel/internal/plant/reference"
	"kestrel/internal/platform/prose"
	"kestrel/oip"
)

// maxFiles bounds a walk that began in the wrong place.
const maxFiles = 20 * reference.MaxImported

// Options say what a folder holds.
type Options struct {
	Defective bool
	// Raw describes the files that are no pictures.
	Raw reference.Raw
	// Inputs names the images of one part, if it has several.
	Inputs []string
}

// File is one input of a reference.
type File struct {
	// Name is its path within the folder, with slashes.
	Name, Input string
	Size        int64
	Raw         reference.Raw
	path        string
	picture     bool
}

// Part is one reference.
type Part struct {
	ID    string
	Files []File
}

// Size returns the bytes of its files.
func (p Part) Size() (size int64) {
	for _, f := range p.Files {
		size += f.Size
	}
	return size
}

// Write adds the part to an import.
func (p Part) Write(form *multipart.Writer) error {
	for _, f := range p.Files {
		file, err := os.Open(f.path)
		if err != nil {
			return err
		}
		err = reference.WriteInput(form, p.ID, f.Input, f.Raw, io.LimitReader(file, f.Size))
		if err = errors.Join(err, file.Close()); err != nil {
			return err
		}
	}
	return nil
}

// Folder is what was found.
type Folder struct {
	Parts []Part
	// Skipped names the files that are no images, but for those that operating systems leave everywhere.
	Skipped []string
	// Refused lists the images that cannot be references.
	Refused []reference.Refusal
	// Opaque says that no file is a picture or a raw frame, so that each is taken for what a station sends as BYTES.
	Opaque bool
}

// Read walks a folder and those below it, or takes one file. It reads only the first bytes of each file.
func Read(root string, o Options) (*Folder, error) {
	folder := &Folder{}
	files, err := folder.walk(root, o)
	if err != nil {
		return nil, err
	}
	files = folder.chooseImages(files, o.Raw)
	if err := folder.group(files, o.Inputs); err != nil {
		return nil, err
	}
	switch {
	case len(folder.Parts) > reference.MaxImported:
		return nil, fmt.Errorf("%s has %d images, and a line can have %d imported references", root, len(folder.Parts), reference.MaxImported)
	case len(folder.Parts)+len(folder.Refused) > 0:
		return folder, nil
	case len(folder.Skipped) > 0:
		return nil, fmt.Errorf("%s has no PNG, JPEG, BMP or TIFF, only files such as %q; for raw frames, give --datatype and --shape", root, folder.Skipped[0])
	}
	return nil, fmt.Errorf("%s has no files", root)
}

func (f *Folder) refuse(name string, why error) {
	f.Refused = append(f.Refused, reference.Refusal{ID: name, Why: why.Error()})
}

// litter reports whether an operating system, an archiver or a NAS leaves such a file or folder beside people's own.
func litter(name string) bool {
	names := []string{"thumbs.db", "ehthumbs.db", "desktop.ini", "icon\r", "__macosx", "@eadir", "$recycle.bin", "system volume information", "lost+found"}
	return strings.HasPrefix(name, ".") || strings.HasPrefix(name, "~$") || strings.HasSuffix(name, ":Zone.Identifier") ||
		slices.Contains(names, strings.ToLower(name))
}

func (f *Folder) walk(root string, o Options) (files []File, _ error) {
	resolved, err := filepath.EvalSymlinks(root)
	if err != nil {
		return nil, err
	}
	seen := 0
	err = filepath.WalkDir(resolved, func(at string, entry fs.DirEntry, err error) error {
		name, _ := filepath.Rel(resolved, at)
		name = filepath.ToSlash(name)
		seen++
		switch {
		case name == "." && err == nil && !entry.IsDir():
			name = filepath.Base(root)
		case name == ".":
			return err
		case litter(entry.Name()) && entry.IsDir():
			return fs.SkipDir
		case litter(entry.Name()):
			return nil
		case err != nil:
			return err
		case seen > maxFiles:
			return fmt.Errorf("%s has over %d files: is it the right folder?", root, maxFiles)
		case entry.IsDir():
			return nil
		}
		if err := checkTruth(filepath.Base(root)+"/"+name, o.Defective); err != nil {
			return err
		}
		if file, err := look(at, name); err != nil {
			f.refuse(name, err)
		} else {
			files = append(files, file)
		}
		return nil
	})
	return files, err
}

// checkTruth refuses a file that lies in a folder named for the other truth, as when all of a data set is given at once.
// The name begins with the folder that was chosen.
func checkTruth(name string, defective bool) error {
	// There a number is more likely a batch than a result. A verdict says what a camera did, as with defects that it has passed.
	own, below, _ := strings.Cut(name, "/")
	if !strings.ContainsFunc(own, unicode.IsLetter) || slices.Contains([]string{"passed", "accepted", "rejected"}, strings.ToLower(own)) {
		name = below
	}
	for dir := range strings.SplitSeq(path.Dir(name), "/") {
		if says, ok := labelfile.Finding(dir); ok && says != defective {
			return fmt.Errorf("%q is in the folder %q, which says the opposite of what you gave: add the good and the defective images apart", name, dir)
		}
	}
	return nil
}

func look(at, name string) (File, error) {
	info, err := os.Stat(at)
	switch {
	case err != nil:
		return File{}, err
	case info.IsDir():
		return File{}, errors.New("it is a link to a folder: add that by itself")
	case !info.Mode().IsRegular():
		return File{}, errors.New("it is not a plain file")
	}
	file, err := os.Open(at)
	if err != nil {
		return File{}, err
	}
	defer file.Close()
	start, err := io.ReadAll(io.LimitReader(file, reference.SignatureSize))
	return File{Name: name, Size: info.Size(), path: at, picture: reference.PictureType(start) != ""}, err
}

var (
	// documents are the endings of what people keep beside their images.
	documents         = strings.Fields(".txt .md .csv .tsv .json .xml .yaml .yml .ini .log .pdf .doc .docx .xls .xlsx .html .zip .7z .tar .gz .lnk .db")
	picturesRead      = strings.Fields(".png .jpg .jpeg .bmp .tif .tiff")
	picturesOtherwise = strings.Fields(".webp .gif .heic .avif .jp2 .pgm .ppm .npy")
)

// errNoPicture is for a file that is named like a picture, among pictures, and is none that a node reads.
var errNoPicture = errors.New("it is not a PNG, JPEG, BMP or TIFF inside")

// namedLikePicture reports whether a file that is no picture was meant to be one.
func namedLikePicture(name string) bool {
	return slices.Contains(slices.Concat(picturesRead, picturesOtherwise), strings.ToLower(path.Ext(name)))
}

// chooseImages returns the files that a station could have sent.
func (f *Folder) chooseImages(files []File, raw reference.Raw) (images []File) {
	f.Opaque = raw.Datatype == "" && !slices.ContainsFunc(files, func(file File) bool { return file.picture })
	for _, file := range files {
		if f.isImage(&file, raw) {
			images = append(images, file)
		}
	}
	return images
}

// isImage notes in the file that it is a raw frame, or in the folder why it is left out.
func (f *Folder) isImage(file *File, raw reference.Raw) bool {
	hasRaw, ending := raw.Datatype != "", strings.ToLower(path.Ext(file.Name))
	switch {
	case file.picture && namedLikePicture(file.Name):
		return true
	case hasRaw && raw.Fits(file.Size) == nil: // it may begin like a picture by chance
		file.Raw = raw
		return true
	case file.picture:
		return true
	case slices.Contains(documents, ending):
		f.Skipped = append(f.Skipped, file.Name)
	case hasRaw:
		f.refuse(file.Name, raw.Fits(file.Size))
	case ending == ".raw":
		f.refuse(file.Name, errors.New("a raw frame needs --datatype and --shape"))
	case f.Opaque && !slices.Contains(picturesOtherwise, ending):
		return true
	case namedLikePicture(file.Name):
		f.refuse(file.Name, errNoPicture)
	default:
		f.Skipped = append(f.Skipped, file.Name)
	}
	return false
}

// Notes says what was taken or left without a refusal.
func (f *Folder) Notes() (notes []string) {
	if f.Opaque {
		notes = append(notes, "None is a PNG, JPEG, BMP or TIFF, so each goes to the model as BYTES. Raw frames need --datatype and --shape.")
	}
	if len(f.Skipped) > 0 {
		notes = append(notes, fmt.Sprintf("Skipped what is no image: %s, such as %q.", prose.Count(len(f.Skipped), "file"), f.Skipped[0]))
	}
	return notes
}

// group makes parts of files.
func (f *Folder) group(files []File, inputs []string) error {
	if len(inputs) > oip.MaxImages || slices.Contains(inputs, "") || len(slices.Compact(slices.Sorted(slices.Values(inputs)))) < len(inputs) {
		return fmt.Errorf("--inputs takes up to %d different names, as in the model's model.json", oip.MaxImages)
	}
	parts := map[string][]File{}
	for _, file := range files {
		id, input := file.Name, reference.DefaultInput
		if len(inputs) == 1 {
			input = inputs[0]
		} else if len(inputs) > 1 {
			id, input = splitInput(file.Name, inputs)
		}
		if input == "" {
			f.refuse(file.Name, fmt.Errorf("neither its name nor a folder says which of the inputs %s it is", strings.Join(inputs, ", ")))
			continue
		}
		file.Input = input
		parts[id] = append(parts[id], file)
	}
	for _, id := range slices.Sorted(maps.Keys(parts)) {
		part := Part{ID: id, Files: parts[id]}
		slices.SortFunc(part.Files, func(a, b File) int { return strings.Compare(a.Input, b.Input) })
		if err := part.check(inputs); err != nil {
			f.refuse(id, err)
		} else {
			f.Parts = append(f.Parts, part)
		}
	}
	return nil
}

func (p Part) check(inputs []string) error {
	for _, input := range inputs {
		if !slices.ContainsFunc(p.Files, func(f File) bool { return f.Input == input }) {
			return fmt.Errorf("it has no file for the input %s", input)
		}
	}
	switch {
	case len(p.Files) > max(1, len(inputs)):
		return fmt.Errorf("it has %d files for %d inputs", len(p.Files), len(inputs))
	case p.Size() > oip.MaxBody:
		return reference.ErrTooLarge
	}
	return reference.CheckID(p.ID)
}

// splitInput reads names such as A-1041_top.png, A-1041/top.png, top_A-1041.png and top/A-1041.png.
func splitInput(name string, inputs []string) (id, input string) {
	stem := strings.TrimSuffix(name, path.Ext(name))
	// The longest name goes first, so that "left_top" is not taken for "top".
	inputs = slices.SortedStableFunc(slices.Values(inputs), func(a, b string) int { return len(b) - len(a) })
	separators := []string{"/", "_", "-", ".", " "}
	// The end goes first: a saved file names its input there, and its part's id may begin like another.
	for _, input := range inputs {
		for _, separator := range separators {
			if id, ok := strings.CutSuffix(stem, separator+input); ok {
				return id, input
			}
		}
	}
	for _, input := range inputs {
		for _, separator := range separators {
			if before, after, ok := strings.Cut("/"+stem, "/"+input+separator); ok {
				return strings.TrimPrefix(before+"/"+after, "/"), input
			}
		}
	}
	return "", ""
}
