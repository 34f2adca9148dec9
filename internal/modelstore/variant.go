package modelstore

import (
	"context"
	"path"
	"slices"
	"strings"

	"kestrel/internal/plan"
)

const (
	// VariantsFolder has a folder for each variant that has files of its own.
	VariantsFolder = "variants"
	// ChosenFile is only in a variant's copy of a model, and holds the variant's name. So two variants never have one digest,
	// even if they differ only in their options, and a node needs nothing but the copy to run it.
	ChosenFile = VariantsFolder + "/.chosen"
)

// VariantOf returns the variant whose folder a path is or lies in, or "" if it is common to all.
func VariantOf(file string) plan.VariantName {
	rest, inVariants := strings.CutPrefix(file, VariantsFolder+"/")
	name, _, inFolder := strings.Cut(rest, "/")
	if !inVariants || !inFolder {
		return ""
	}
	return plan.VariantName(name)
}

// VariantFolder returns the path of a variant's own files.
func VariantFolder(name plan.VariantName) string { return path.Join(VariantsFolder, string(name)) }

// Variant returns the model as a node of that variant stores it: without the other variants' folders, and with ChosenFile.
func (u *Upload) Variant(name plan.VariantName) (*Upload, error) {
	files := slices.DeleteFunc(slices.Clone(u.m.files), func(f file) bool { return VariantOf(f.Path) != "" && VariantOf(f.Path) != name })
	place, _ := slices.BinarySearchFunc(files, ChosenFile, func(f file, path string) int { return strings.Compare(f.Path, path) })
	subset := &Upload{dir: u.dir, m: &manifest{files: slices.Insert(files, place, file{Path: ChosenFile})}, replaced: u.replaced}
	return subset.With(ChosenFile, []byte(name))
}

// DeriveVariant stores a variant of a stored model, as Receive would.
func (s *Store) DeriveVariant(ctx context.Context, whole plan.Digest, name plan.VariantName) (plan.Model, error) {
	return s.derive(ctx, whole, func(stored *Upload) (*Upload, error) { return stored.Variant(name) })
}
