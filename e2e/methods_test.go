package e2e

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"strings"
	"testing"
)

// These two types have grown until nobody can hold them in mind. A new subject gets a type of its own.
// Lower a limit when methods go, and never raise one.
func TestTheLargestTypesGainNoMethods(t *testing.T) {
	for _, c := range []struct {
		folder, name string
		limit        int
	}{
		{"hq/rollout", "State", 268},
		{"site/ledger", "Ledger", 248},
	} {
		if n := countMethods(t, c.folder, c.name); n == 0 || n > c.limit {
			t.Errorf("%s.%s has %d methods, want 1 to %d: give the new subject its own type", c.folder, c.name, n, c.limit)
		}
	}
}

// countMethods counts the methods of a type under internal/, leaving out those of its tests.
func countMethods(t *testing.T, folder, name string) (n int) {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join("..", "internal", folder, "*.go"))
	must(t, err)
	for _, path := range paths {
		if strings.HasSuffix(path, "_test.go") {
			continue
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
		must(t, err)
		for _, d := range file.Decls {
			if f, ok := d.(*ast.FuncDecl); ok && f.Recv != nil && receiverName(f.Recv.List[0].Type) == name {
				n++
			}
		}
	}
	return n
}

func receiverName(e ast.Expr) string {
	switch e := e.(type) {
	case *ast.StarExpr:
		return receiverName(e.X)
	case *ast.Ident:
		return e.Name
	}
	return ""
}
