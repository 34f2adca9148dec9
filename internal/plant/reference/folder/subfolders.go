package folder

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"kestrel/internal/plant/reference"
	"kestrel/internal/platform/prose"
)

// AnySubfolder names them all.
const AnySubfolder = "*"

// Truth is what a person has said of a folder. It does not reach into a subfolder by itself: one called Normal or 0_ok may
// hold the good half of a data set, and no list of words knows every such name.
type Truth struct {
	Defective bool
	Class     string
	// Subfolders names those of which the same is true, at any depth.
	Subfolders []string
	// Classes are the plant's. Under defects, a subfolder with such a name gives its images that class.
	Classes []string
}

// UnknownSubfolders refuses a folder that has subfolders of which nothing was said.
type UnknownSubfolders struct {
	Names     []string
	defective bool
}

func (u *UnknownSubfolders) Error() string {
	const shown = 8
	var quoted []string
	for _, name := range u.Names {
		quoted = append(quoted, fmt.Sprintf("%.60q", name))
	}
	if u.defective {
		return fmt.Sprintf("a subfolder that is none of the plant's classes of defect may hold good parts: %s", prose.List(quoted, shown))
	}
	return fmt.Sprintf("a subfolder may hold defective parts: %s", prose.List(quoted, shown))
}

// classOf returns the class of the reference with this id, and those of its folders that nothing explains.
func (t Truth) classOf(id string) (class string, unknown []string, _ error) {
	class = t.Class
	for dir := range strings.SplitSeq(path.Dir(id), "/") {
		i := slices.IndexFunc(t.Classes, func(c string) bool { return strings.EqualFold(reference.SafeName(c), dir) })
		isClass := i >= 0 && t.Defective
		switch {
		case dir == ".":
		case isClass && (class == "" || strings.EqualFold(class, t.Classes[i])):
			class = t.Classes[i]
		case slices.Contains(t.Subfolders, dir) || slices.Contains(t.Subfolders, AnySubfolder) && i < 0:
		case isClass:
			return "", nil, fmt.Errorf("%q could be of the class %q or %q: add that folder by itself", id, class, t.Classes[i])
		case i >= 0:
			return "", nil, fmt.Errorf("%q is in the folder of the defect %q: add the good and the defective images apart", id, dir)
		default:
			unknown = append(unknown, dir)
		}
	}
	return class, unknown, nil
}

// HasSubfolders reports whether ByClass needs the plant's classes.
func (f *Folder) HasSubfolders() bool {
	return slices.ContainsFunc(f.Parts, func(p Part) bool { return strings.Contains(p.ID, "/") })
}

// ByClass sorts the parts by their class. It may fail with *UnknownSubfolders.
func (f *Folder) ByClass(t Truth) (map[string][]Part, error) {
	parts, unknown := map[string][]Part{}, map[string]bool{}
	for _, p := range f.Parts {
		class, dirs, err := t.classOf(p.ID)
		if err != nil {
			return nil, err
		}
		for _, dir := range dirs {
			unknown[dir] = true
		}
		parts[class] = append(parts[class], p)
	}
	if len(unknown) > 0 {
		return nil, &UnknownSubfolders{slices.Sorted(maps.Keys(unknown)), t.Defective}
	}
	return parts, nil
}
