package site

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/pki"
	"kestrel/internal/platform/clock"
	"kestrel/internal/platform/durable"
	"kestrel/internal/rpc"
	"kestrel/internal/site/scoring"
)

// An agent saves what models have made of its plant's references, and copies the other agent's answers. Whatever both
// lose is scored again.
const (
	sheetsFolder = "scores"
	sheetFormat  = 1
	pathSheets   = "/references/v1/sheets"
	// sheetsEvery is how often answers are saved and copied.
	sheetsEvery = 2 * time.Second
)

func (s *site) sheetPath(id scoring.SheetID) string {
	return filepath.Join(s.Config.Data, sheetsFolder, url.PathEscape(string(id.Line))+"-"+id.Model.String()+".json")
}

func (s *site) loadSheets() {
	s.scores.board, s.scores.standings = scoring.New(), map[fleet.TrackID]standing{}
	folder := filepath.Join(s.Config.Data, sheetsFolder)
	entries, _ := os.ReadDir(folder) // there is none until a reference has been scored
	for _, entry := range entries {
		var sheet scoring.Sheet
		path := filepath.Join(folder, entry.Name())
		if err := durable.Load(path, sheetFormat, &sheet); err != nil {
			slog.Warn("dropping a model's answers on references, which will be scored again", "error", err)
			_ = os.Remove(path) // a disk that takes no write keeps it
			continue
		}
		s.scores.board.Merge(sheet)
	}
}

// keepSheets saves the sheets that change, and deletes those of models that have left the plan.
func (s *site) keepSheets(ctx context.Context) {
	s.scores.mu.Lock()
	_, saved := s.scores.board.Since(^uint64(0))
	s.scores.mu.Unlock()
	for running := true; running; {
		running = clock.Sleep(ctx, sheetsEvery)
		s.mu.Lock()
		p, current := s.plan, s.rules.Current()
		s.mu.Unlock()
		var dropped []scoring.SheetID
		s.scores.mu.Lock()
		if current {
			// An older plan may lack the models whose answers have just come from the other agent.
			dropped = s.scores.board.Prune(p)
		}
		changed, last := s.scores.board.ChangedSince(saved)
		s.scores.mu.Unlock()

		var failed error
		for _, sheet := range changed {
			failed = errors.Join(failed, durable.Save(s.sheetPath(sheet.SheetID), sheetFormat, sheet))
		}
		if failed == nil {
			saved = last
		}
		for _, id := range dropped {
			if err := os.Remove(s.sheetPath(id)); err != nil && !errors.Is(err, fs.ErrNotExist) {
				slog.Warn("cannot delete an old model's answers on references", "error", err)
			}
		}
	}
}

// sheetsMark is how far an agent's answers have been copied.
type sheetsMark struct {
	Boot   uint64 `json:"boot"`
	Change uint64 `json:"change"`
}

type sheetsNews struct {
	sheetsMark
	Sheets []scoring.Sheet `json:"sheets,omitempty"`
}

func (s *site) answerSheets(_ context.Context, _ pki.Name, seen sheetsMark) (sheetsNews, error) {
	if seen.Boot != s.Boot {
		seen.Change = 0
	}
	news := sheetsNews{sheetsMark: sheetsMark{Boot: s.Boot}}
	s.scores.mu.Lock()
	defer s.scores.mu.Unlock()
	news.Sheets, news.Change = s.scores.board.Since(seen.Change)
	return news, nil
}

func (s *site) copySheets(ctx context.Context, addr string) {
	var seen sheetsMark
	for clock.Sleep(ctx, sheetsEvery) {
		call, cancel := context.WithTimeout(ctx, time.Minute)
		news, err := rpc.Call[sheetsNews](call, s.LAN, addr, pathSheets, seen)
		cancel()
		if err != nil {
			continue // the polls between the agents report a silent one
		}
		seen = news.sheetsMark
		s.scores.mu.Lock()
		for _, sheet := range news.Sheets {
			s.scores.board.Merge(sheet)
		}
		s.scores.mu.Unlock()
	}
}
