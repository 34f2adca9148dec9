package ui

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/fstest"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/rpc"
)

func TestTicketWorksOnceAndExpires(t *testing.T) {
	var box tickets
	first, _ := box.issue("a", 0)
	second, _ := box.issue("a", 0)
	if token, ok := box.redeem(first, ticketLife-1); !ok || token != "a" {
		t.Errorf("a fresh ticket gave %q, %v", token, ok)
	}
	for _, id := range []string{first, "", "made-up"} {
		if _, ok := box.redeem(id, 1); ok {
			t.Errorf("ticket %q was taken", id)
		}
	}
	if _, ok := box.redeem(second, ticketLife); ok {
		t.Error("an expired ticket was taken")
	}
}

func TestOneTokensTicketsCrowdOutNoOthers(t *testing.T) {
	var box tickets
	for i := range maxTickets + 1 {
		if _, err := box.issue("a", 0); (err == nil) != (i < maxTickets) {
			t.Fatalf("ticket %d: %v", i, err)
		}
	}
	_, other := box.issue("b", 0)
	if _, later := box.issue("a", ticketLife); other != nil || later != nil {
		t.Errorf("another token got %v, and the same one later %v", other, later)
	}
}

func TestSignInLeadsToNoOtherSite(t *testing.T) {
	for _, path := range []string{"", "//a.invalid", `/\a.invalid`, "https://a.invalid", "/\t/a.invalid", "javascript:x"} {
		if got := ownPath(path); got != "/" {
			t.Errorf("%q leads to %q", path, got)
		}
	}
	if path := "/history?version=v2"; ownPath(path) != path {
		t.Errorf("%q leads to %q", path, ownPath(path))
	}
}

func TestShapeAloneTellsVersionsAndStatesApart(t *testing.T) {
	nodes := []api.NodeStatus{
		{State: health.Current, Version: "v1"}, {State: health.Current, Version: "v2"}, {State: health.Current, Version: "v3"},
		{State: health.Current, Version: "new"}, {State: health.Current, Version: "newer"}, {State: health.Current, Version: "bad"},
		{State: health.Current, Version: "v1", Second: "new"}, {State: health.Pending, Version: "v1"}, {State: health.Pending},
		{State: health.Refused, Version: "v1"}, {State: health.Unknown, Version: "v1"}, {State: health.Unknown, Maintenance: true},
	}
	palette, seen := NewPalette(nodes, []plan.Version{"new", "newer"}, []plan.Version{"bad"}), map[string]api.NodeStatus{}
	for _, n := range nodes {
		marks, _ := palette.look(n)
		outline := fmt.Sprint(marks[0].Class == "pending", marks[0].Shape, len(marks))
		if other, taken := seen[outline]; taken {
			t.Errorf("%+v looks like %+v", n, other)
		}
		seen[outline] = n
	}
	if legend := palette.Legend(nodes); len(legend) != len(nodes) {
		t.Errorf("the legend has %d keys for %d looks", len(legend), len(nodes))
	}
}

func TestTheLegendCountsEachNodeOnce(t *testing.T) {
	nodes := []api.NodeStatus{
		{State: health.Current, Version: "v1", Second: "v3"}, {State: health.Current, Version: "v1", Second: "v3"},
		{State: health.Pending, Version: "v2"}, {State: health.Refused, Version: "v2"}, {State: health.Current, Version: "v3"},
		{State: health.Unknown, Version: "v1"}, {State: health.Pending},
	}
	var got []string
	for _, key := range NewPalette(nodes, []plan.Version{"v3"}, []plan.Version{"v2"}).Legend(nodes) {
		got = append(got, fmt.Sprintf("%s|%s|%d", key.Name, key.Meaning, key.Nodes))
	}
	want := []string{"v1|with v3 in shadow|2", "v2|rolled back, pending|1", "v2|rolled back, refused|1", "v3|candidate|1", "not serving||1", "unknown||1"}
	if !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}

func TestHeadlineNamesTheWorst(t *testing.T) {
	var nodes []api.NodeStatus
	for _, step := range []struct {
		add  api.NodeStatus
		want string
	}{
		{api.NodeStatus{State: health.Unknown, Maintenance: true}, "No nodes are in service"},
		{api.NodeStatus{State: health.Current, Version: "v1"}, "The one node is current"},
		{api.NodeStatus{State: health.Pending, Version: "v1"}, "1 of 2 nodes is pending"},
		{api.NodeStatus{State: health.Unknown, Version: "bad"}, "1 of 3 nodes needs attention"},
		{api.NodeStatus{State: health.Pending, Version: "bad"}, "1 of 4 nodes is still on bad, which was rolled back"},
	} {
		nodes = append(nodes, step.add)
		if got := Headline(api.Account{Nodes: nodes}, NewPalette(nodes, nil, []plan.Version{"bad"})).Text; got != step.want {
			t.Errorf("got %q, want %q", got, step.want)
		}
	}
}

func TestTheChooserGuessesNoUnheardNodesVersion(t *testing.T) {
	nodes := []api.NodeStatus{{State: health.Current, Version: "v3", Epoch: 9}, {State: health.Unknown, Intended: "v3"}}
	choose := func(nodes []api.NodeStatus) string {
		c := NewPalette(nodes, nil, []plan.Version{"bad"}).Choices(nodes, map[plan.Version]plan.Model{"bad": {}, "v2": {}, "v3": {}})
		text := fmt.Sprint(c.Unsure)
		for _, key := range c.Keys {
			text += fmt.Sprintf(" %s:%d", key.Name, key.Nodes)
		}
		return text
	}
	if unsure, sure := choose(nodes), choose(nodes[:1]); unsure != "true v3:1 v2:0" || sure != "false v3:1 v2:0" {
		t.Errorf("got %q and %q", unsure, sure)
	}
}

func TestLineLongerThanARowWraps(t *testing.T) {
	var nodes []api.NodeStatus
	for i := range 25 {
		nodes = append(nodes, api.NodeStatus{ID: fleet.NodeID(fmt.Sprint("p/l/n", i)), State: health.Current, Version: "v1"})
	}
	picture := NewPalette(nodes, nil, nil).Picture(nodes, 10)
	if path := picture.Paths[0].Shape; strings.Count(path, "M") != 25 || strings.Count(path, "M1 ") != 3 {
		t.Errorf("25 nodes in rows of 10 are drawn as %s", path)
	}
}

func TestSessionIsNoTokenAndEndsInTimeOrWithItsTokenOrASignOut(t *testing.T) {
	valid, file := "kst_secret", filepath.Join(t.TempDir(), "sign-outs.json")
	replica := func(key byte) *Room {
		room := New(http.NewServeMux(), Options{
			Key: [32]byte{key}, SignOuts: OpenSignOutFile(file), Templates: fstest.MapFS{"templates/none.html": {}},
			Identify: func(_ context.Context, token string) (api.Caller, error) {
				if token != valid {
					return api.Caller{}, rpc.Errorf(http.StatusUnauthorized, "unknown token")
				}
				return api.Caller{}, nil
			},
		})
		room.Serve("/page", func(http.ResponseWriter, *Visit) error { return nil })
		return room
	}
	post := func(room *Room, path, form string, cookies ...*http.Cookie) *httptest.ResponseRecorder {
		w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, path, strings.NewReader(form))
		r.Header.Set("Content-Type", "application/x-www-form-urlencoded")
		for _, c := range cookies {
			r.AddCookie(c)
		}
		room.mux.ServeHTTP(w, r)
		return w
	}
	room := replica(1)
	session, err := http.ParseSetCookie(post(room, pathSignIn, "token="+valid).Header().Get("Set-Cookie"))
	if err != nil || strings.Contains(session.Value, valid) || post(replica(1), "/page", "", session).Code != http.StatusOK {
		t.Fatalf("the session %v shows its token, or another replica refuses it: %v", session, err)
	}
	if again := post(room, pathSignIn, "ticket=spent", session); again.Code != http.StatusSeeOther || again.Header().Get("Set-Cookie") != "" {
		t.Errorf("a spent link gave a signed-in visitor %d and %v", again.Code, again.Header())
	}
	refusals := map[string]*httptest.ResponseRecorder{
		"as a token":      post(room, pathSignIn, "token="+session.Value),
		"expired":         post(room, "/page", "", room.begin(valid, "", time.Now().Add(-pki.SessionLife))),
		"cut short":       post(room, "/page", "", room.sessions.cookie(session.Value[:8])),
		"a bare token":    post(room, "/page", "", room.sessions.cookie(valid)),
		"in another room": post(replica(2), "/page", "", replica(2).sessions.cookie(session.Value)),
	}
	other := replica(1)
	other.Machine = "another host"
	elsewhere := other.begin(valid, "", time.Now())
	copied := room.begin(valid, "", time.Now())
	post(room, "/sign-out", "", copied)
	refusals["signed out"], refusals["signed out before a restart"] = post(room, "/page", "", copied), post(replica(1), "/page", "", copied)
	refusals["signed out, with a spent link"] = post(room, pathSignIn, "ticket=spent", copied)
	refusals["signed out at another machine"] = post(room, "/page", "", elsewhere)
	other = replica(1)
	other.Machine = "another host"
	if got := post(other, "/page", "", other.begin(valid, "", time.Now())); got.Code != http.StatusOK {
		t.Errorf("a sign-out ended a later session at another machine: %d", got.Code)
	}
	if got := post(room, "/page", "", session); got.Code != http.StatusOK {
		t.Errorf("a sign-out ended another session of its token: %d", got.Code)
	}
	valid = "kst_other"
	refusals["revoked"] = post(room, "/page", "", session)
	for name, got := range refusals {
		if got.Code != http.StatusUnauthorized || !strings.Contains(got.Body.String(), "Sign in") {
			t.Errorf("%s: got %d", name, got.Code)
		}
	}
}

func TestSignOutsAreBoundedAndForgetNone(t *testing.T) {
	var all SignOuts
	for i := range int64(3 * maxSignOuts) {
		all = all.With(Session{"ann", 2 * i})
	}
	for i := range int64(3 * maxSignOuts) {
		if !all.Has(Session{"ann", 2 * i}) || all.Has(Session{"bob", 2 * i}) {
			t.Errorf("session %d is back, or has ended another token's", i)
		}
	}
	if len(all["ann"]) != maxSignOuts || all.Has(Session{"ann", 6*maxSignOuts - 3}) {
		t.Errorf("the list is %v", all)
	}
}

func TestOnlyARefusedFormIsSaidToHaveChangedNothing(t *testing.T) {
	form := &Visit{Request: &http.Request{Method: http.MethodPost}}
	for err, nothing := range map[error]bool{
		rpc.Errorf(http.StatusConflict, "no"): true, hqclient.ErrUnavailable: true,
		rpc.Errorf(http.StatusServiceUnavailable, "full"): false, syscall.ENOSPC: false, hqclient.ErrOutcomeUnknown: false,
	} {
		if title := problemOf(form, err).Title; (title == "Nothing was changed") != nothing {
			t.Errorf("%v: %s", err, title)
		}
	}
}
