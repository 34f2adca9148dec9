package site

import (
	"net/http"
	"slices"

	"kestrel/internal/plan/fence"
	"kestrel/internal/site/web"
)

// mountPages adds the plant's control room.
func (s *site) mountPages(mux *http.ServeMux) {
	number := s.Identity.Name.Number()
	web.Mount(mux, web.Agent{
		Identity: s.Identity, Others: slices.Delete(slices.Clone(s.Config.Agents), number-1, number),
		Proxy: s.Config.LANProxy(), Authorize: s.authorize, Status: s.status,
		Memory: func() fence.Memory {
			s.mu.Lock()
			defer s.mu.Unlock()
			return s.rules.Memory()
		},
	})
}
