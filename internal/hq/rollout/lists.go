package rollout

import (
	"maps"
	"slices"

	"kestrel/internal/fleet"
)

// overlay returns base with the keys of set assigned and those in drop deleted. It modifies neither map.
func overlay[K comparable, V any](base, set map[K]V, drop ...K) map[K]V {
	if len(set)+len(drop) == 0 {
		return base
	}
	next := maps.Clone(base)
	if next == nil {
		next = make(map[K]V, len(set))
	}
	maps.Copy(next, set)
	for _, key := range drop {
		delete(next, key)
	}
	return next
}

func nilKeys[K comparable, V any](m map[K]*V) (keys []K) {
	for key, value := range m {
		if value == nil {
			keys = append(keys, key)
		}
	}
	return keys
}

// missing returns the records of all whose keys known lacks.
func missing[K comparable, V any](all, known map[K]V) map[K]V {
	rest := map[K]V{}
	for key, value := range all {
		if _, ok := known[key]; !ok {
			rest[key] = value
		}
	}
	return rest
}

// without filters a shared list, and copies it only if it must.
func without[T any](list []T, drop func(T) bool) []T {
	if !slices.ContainsFunc(list, drop) {
		return slices.Clip(list)
	}
	return slices.DeleteFunc(slices.Clone(list), drop)
}

func first[T any](list []T, n int) []T { return list[:min(len(list), n)] }

func among[T comparable](list []T) func(T) bool {
	set := make(map[T]bool, len(list))
	for _, item := range list {
		set[item] = true
	}
	return func(item T) bool { return set[item] }
}

func trueFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	}
	return 1
}

// joinScopes returns the scopes that no other covers. It asks no roster, which may lack a line that is still at work.
func joinScopes(lists ...[]fleet.Scope) []fleet.Scope {
	all := fleet.NewScopes(slices.Concat(lists...)...)
	if all[fleet.Everything] {
		return []fleet.Scope{fleet.Everything}
	}
	return without(slices.Sorted(maps.Keys(all)), func(s fleet.Scope) bool {
		plant := fleet.Scope(fleet.LineID(s).Plant())
		return plant != s && all[plant]
	})
}
