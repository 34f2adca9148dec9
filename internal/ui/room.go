// Package ui is the frame of the control room, which HQ and the site agents fill with their own pages: signing in, the
// look, the pictures of nodes, and live updates.
//
// Pages are rendered on the server and work without script. The script asks for the page again and again, and patches
// what it shows. Every request is checked against the token anew, which its cookie holds under seal.
package ui

import (
	"bytes"
	"context"
	"embed"
	"fmt"
	"html/template"
	"io"
	"io/fs"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/rpc"
)

//go:embed static templates
var files embed.FS

const (
	policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
		"form-action 'self'; base-uri 'none'; frame-ancestors 'none'"
	// headerHave marks a live update, and lists the hashes of the parts that the browser holds.
	headerHave = "Kestrel-Have"
	maxForm    = 64 << 10
)

// Options describe one control room.
type Options struct {
	// Key seals the sessions. Machines that share it accept each other's.
	Key      [32]byte
	SignOuts SignOutStore
	// Machine is the name of the one that serves the room here.
	Machine string
	// Place names the room, and Server the machine behind it, as the start of a sentence.
	Place, Server string
	// Others has the addresses of the machines that serve the same room.
	Others []string
	Nav    []Link
	// Templates has the room's own pages, as templates/*.html.
	Templates fs.FS
	// PlantPath returns the path of the page that lists a plant's nodes.
	PlantPath func(fleet.PlantID) string
	// Identify says who a token belongs to. It refuses one that may not enter with a *rpc.Error of status 401 or 403.
	Identify func(ctx context.Context, token string) (api.Caller, error)
}

// Link is an entry of the navigation.
type Link struct{ Name, Path string }

// Room serves one control room.
type Room struct {
	Options
	// SignOn says that people can also enter through an identity provider.
	SignOn    bool
	mux       *http.ServeMux
	templates func() *template.Template
	tickets   tickets
	sessions  sessions
	// files has the patterns that serve no page.
	files []string
}

// New mounts a room's sign-in and static files.
func New(mux *http.ServeMux, options Options) *Room {
	room := &Room{Options: options, mux: mux, sessions: newSessions(options.Key)}
	room.templates = sync.OnceValue(func() *template.Template {
		shared := template.Must(template.New("").Funcs(room.funcs()).ParseFS(files, "templates/*.html"))
		return template.Must(shared.ParseFS(options.Templates, "templates/*.html"))
	})
	room.handle("GET /static/{file}", room.serveStatic)
	room.mountSignIn()
	return room
}

func (room *Room) serveStatic(w http.ResponseWriter, r *http.Request) {
	if _, err := fs.Stat(files, "static/"+r.PathValue("file")); err != nil {
		room.signedIn(noSuchPage)(w, r)
		return
	}
	http.FileServerFS(files).ServeHTTP(w, r)
}

func noSuchPage(_ http.ResponseWriter, v *Visit) error {
	return &Problem{http.StatusNotFound, "There is no such page", fmt.Sprintf("Nothing is at %.200q. The address may be mistyped.", v.URL.Path)}
}

// Otherwise answers the addresses that nothing else does: a browser with a page, and any other program with noSuchCall.
func (room *Room) Otherwise(noSuchCall http.HandlerFunc) {
	page := room.guard(room.signedIn(noSuchPage))
	room.mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.Header.Get("Accept"), "text/html") {
			page(w, r)
		} else {
			noSuchCall(w, r)
		}
	})
}

func (room *Room) handle(pattern string, serve http.HandlerFunc) {
	room.mux.HandleFunc(pattern, room.guard(serve))
}

func (room *Room) guard(serve http.HandlerFunc) http.HandlerFunc {
	return room.guardUpTo(maxForm, serve)
}

func (room *Room) guardUpTo(maxBody int64, serve http.HandlerFunc) http.HandlerFunc {
	protection := http.NewCrossOriginProtection()
	protection.SetDenyHandler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		room.fail(w, &Visit{Request: r}, rpc.Errorf(http.StatusForbidden, "this cross-origin form was sent from a page of another site"))
	}))
	guarded := protection.Handler(serve)
	return func(w http.ResponseWriter, r *http.Request) {
		h := w.Header()
		h.Set("Content-Security-Policy", policy)
		h.Set("X-Content-Type-Options", "nosniff")
		h.Set("Referrer-Policy", "same-origin")
		h.Set("Cross-Origin-Resource-Policy", "same-origin")
		h.Set("Cache-Control", "no-store")
		r.Body = http.MaxBytesReader(w, r.Body, maxBody)
		guarded.ServeHTTP(w, r)
	}
}

// Visit is one request by someone who is signed in.
type Visit struct {
	*http.Request
	api.Caller
	Token string
	// Live says that the script asks, for a page that is on show.
	Live    bool
	have    map[string]bool
	session Session
}

// Operates reports whether to offer the visitor any buttons. The API decides what happens when one is pressed.
func (v *Visit) Operates() bool {
	return v.Role != plan.Publisher && v.Role != plan.Viewer && v.Role != plan.PlantViewer && v.Role != plan.PlantQuality
}

// Inspects reports the same for the buttons that send labels or change references.
func (v *Visit) Inspects() bool { return v.Role.Covers(plan.PlantQuality) }

// Page is a template with what it shows.
type Page struct {
	Template, Title string
	// Section is the name of the navigation's entry that the page belongs to.
	Section string
	// Every is the pause between live updates. Zero means none.
	Every time.Duration
	Data  any
	// Redirect, if set, is the address to go to in its place.
	Redirect string
}

// view is what a page's template gets.
type view struct {
	*Visit
	Page
	Room *Room
	Main template.HTML
}

// About returns the view with other data, for a template that needs both that and the visit.
func (v view) About(data any) view {
	v.Data = data
	return v
}

// visit says who makes the request. It returns the visit with an error too.
func (room *Room) visit(r *http.Request) (_ *Visit, err error) {
	v := &Visit{Request: r, Live: r.Header[headerHave] != nil, have: map[string]bool{}}
	for hash := range strings.FieldsSeq(r.Header.Get(headerHave)) {
		v.have[hash] = true
	}
	cookie := room.sessions.open(r, time.Now())
	v.Token = cookie.Token
	if v.Caller, err = room.identify(r.Context(), v.Token); err != nil {
		return v, err
	}
	v.session = Session{Name: sessionName(v.Name, cookie.Machine), Expires: cookie.Expires}
	if ended := room.SignOuts.SignOuts(); ended.Has(v.session) || ended.Elsewhere(v.Name, cookie.Machine) != cookie.Elsewhere {
		v.Caller = api.Caller{}
		return v, rpc.Errorf(http.StatusUnauthorized, "this session has been ended")
	}
	return v, nil
}

// Serve adds a handler for people who are signed in. Its error becomes a page.
func (room *Room) Serve(pattern string, serve func(http.ResponseWriter, *Visit) error) {
	room.handle(pattern, room.signedIn(serve))
}

func (room *Room) signedIn(serve func(http.ResponseWriter, *Visit) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		v, err := room.visit(r)
		if refusesEntry(err) {
			room.turnAway(w, v, err)
			return
		}
		if err == nil {
			err = serve(w, v)
		}
		if err != nil {
			room.fail(w, v, err)
		}
	}
}

// Show adds a page.
func (room *Room) Show(path string, show func(*Visit) (Page, error)) {
	room.Serve("GET "+path, func(w http.ResponseWriter, v *Visit) error {
		page, err := show(v)
		if err == nil && page.Redirect != "" {
			http.Redirect(w, v.Request, page.Redirect, http.StatusSeeOther)
		} else if err == nil {
			room.render(w, v, http.StatusOK, page)
		}
		return err
	})
}

// Offer adds a file, such as a download or a picture.
func (room *Room) Offer(path string, serve func(http.ResponseWriter, *Visit) error) {
	room.files = append(room.files, "GET "+path)
	room.Serve("GET "+path, serve)
}

// Act adds a form's action, which returns the path to go on to.
func (room *Room) Act(path string, act func(*Visit) (next string, err error)) {
	room.Serve("POST "+path, func(w http.ResponseWriter, v *Visit) error {
		if err := v.ParseForm(); err != nil {
			return rpc.Errorf(http.StatusBadRequest, "read the form: %v", err)
		}
		next, err := act(v)
		if err == nil {
			http.Redirect(w, v.Request, next, http.StatusSeeOther)
		}
		return err
	})
}

func (room *Room) render(w http.ResponseWriter, v *Visit, status int, page Page) {
	data := view{Visit: v, Page: page, Room: room}
	main, err := room.execute(page.Template, data)
	if data.Main = main; err == nil && (!v.Live || status == http.StatusOK) {
		main, err = room.execute("layout", data)
	}
	if err != nil {
		slog.Error("cannot render a page", "template", page.Template, "error", err)
		if problem := (&Problem{http.StatusInternalServerError, "This page has a fault", "The server's log says why it cannot be made."}); page.Template != "problem" && !v.Live {
			room.render(w, v, problem.Status, Page{Template: "problem", Title: problem.Title, Data: problem})
		} else {
			http.Error(w, problem.Error(), problem.Status)
		}
		return
	}
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	w.WriteHeader(status)
	_, _ = io.WriteString(w, string(main)) // a browser that has gone away will ask again
}

func (room *Room) execute(name string, data any) (template.HTML, error) {
	var out bytes.Buffer
	err := room.templates().ExecuteTemplate(&out, name, data)
	return template.HTML(out.String()), err
}
