package plan

import "slices"

// AllAgents reports whether a machine has heard every site agent of its plant. reached has, for each address in the machine's
// file, the name in the certificate that has answered there, or "". Two addresses may lead to one agent, and the file may
// lack one. The plan, which may be nil, may itself be older than an agent that the file lists.
func (p *Plan) AllAgents(reached []string) bool {
	distinct := slices.Compact(slices.Sorted(slices.Values(reached)))
	if len(distinct) < max(1, len(reached)) || distinct[0] == "" {
		return false
	}
	return p == nil || !slices.ContainsFunc(p.Agents, func(agent string) bool { return !slices.Contains(reached, agent) })
}
