package e2e

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/cdproto/log"
	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/chromedp"

	"kestrel/internal/lab"
)

// webShots names a folder that gets a screenshot of every page that a test looks at.
const webShots = "KESTREL_SCREENSHOTS"

// browser is one tab of headless Chromium. Its methods fail the test instead of returning an error.
type browser struct {
	t   testing.TB
	ctx context.Context
}

func chromium(t testing.TB) string {
	t.Helper()
	path, err := exec.LookPath("chromium")
	for _, name := range []string{"chromium-browser", "google-chrome"} {
		if other, missing := exec.LookPath(name); err != nil && missing == nil {
			path, err = other, nil
		}
	}
	needs(t, "Chromium", err, "sudo apt-get install chromium")
	return path
}

// newBrowser starts a browser with an empty profile. An exception in a page, or a breach of its policy, fails the test.
func newBrowser(t testing.TB, more ...chromedp.ExecAllocatorOption) *browser {
	t.Helper()
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(chromium(t)), chromedp.IgnoreCertErrors, chromedp.DisableGPU,
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true), chromedp.WSURLReadTimeout(patience))
	ctx, quit := chromedp.NewExecAllocator(context.Background(), append(options, more...)...)
	var mu sync.Mutex
	var faults []string
	ctx, closeTab := chromedp.NewContext(ctx, chromedp.WithListener(func(event any) {
		mu.Lock()
		defer mu.Unlock()
		if e, ok := event.(*runtime.EventExceptionThrown); ok {
			faults = append(faults, e.ExceptionDetails.Exception.Description)
		} else if e, ok := event.(*log.EventEntryAdded); ok && strings.Contains(e.Entry.Text, "Content Security Policy") {
			faults = append(faults, e.Entry.Text)
		}
	}))
	t.Cleanup(func() {
		closeTab()
		quit()
		mu.Lock()
		defer mu.Unlock()
		for _, fault := range faults {
			t.Errorf("in the browser: %s", fault)
		}
	})
	b := &browser{t, ctx}
	// The first action starts the browser, which would end with a context of its own.
	b.must(chromedp.Do(ctx, chromedp.EmulateViewport(1440, 900)))
	return b
}

func (b *browser) must(err error) {
	b.t.Helper()
	if err != nil {
		b.t.Fatal(err)
	}
}

func webRun[T any](b *browser, action chromedp.Action[T]) (T, error) {
	ctx, cancel := context.WithTimeout(b.ctx, patience)
	defer cancel()
	return chromedp.Run(ctx, action)
}

func (b *browser) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	_, err := webRun(b, chromedp.Steps(steps...))
	b.must(err)
}

// webEval returns the value of an expression, or of the promise that it makes.
func webEval[T any](b *browser, format string, args ...any) T {
	b.t.Helper()
	value, err := webRun(b, chromedp.Evaluate[T](fmt.Sprintf(format, args...), chromedp.EvalAwaitPromise))
	b.must(err)
	return value
}

func (b *browser) open(url string) {
	b.t.Helper()
	b.do(chromedp.Navigate(url))
}

// signIn follows a link, and returns the address of the room that it leads to.
func (b *browser) signIn(link string) (room string) {
	b.t.Helper()
	b.open(link)
	b.sees("footer", "Signed in as")
	return webEval[string](b, "location.origin")
}

// sees waits until an element has all the words. It never reloads, so it also waits for live updates.
func (b *browser) sees(selector string, words ...string) {
	b.t.Helper()
	b.must(lab.Await(b.t.Context(), patience, func(context.Context) error {
		// An evaluation fails while one page gives way to the next.
		text, err := webRun(b, chromedp.Evaluate[*string](fmt.Sprintf("document.readyState == 'complete' ? document.querySelector(%q)?.textContent : null", selector)))
		if err == nil && (text == nil || !hasAll(strings.Join(strings.Fields(*text), " "), words)) {
			page, _ := webRun(b, chromedp.Evaluate[string]("location + '\\n' + document.body.innerText"))
			err = fmt.Errorf("want %s with %q at %.4000s", selector, words, page)
		}
		return err
	}))
}

// reloadsUntil opens a page that is not live, again and again, until an element has all the words.
func (b *browser) reloadsUntil(url, selector string, words ...string) {
	b.t.Helper()
	b.must(lab.Await(b.t.Context(), patience, func(context.Context) error {
		b.open(url)
		if text := webEval[string](b, "document.querySelector(%q)?.textContent ?? document.body.innerText", selector); !hasAll(strings.Join(strings.Fields(text), " "), words) {
			return fmt.Errorf("want %s with %q, got %.4000s", selector, words, text)
		}
		return nil
	}))
}

// print prints the page on A4, which opens its folds, and saves the result if screenshots are wanted.
func (b *browser) print(name string) {
	b.t.Helper()
	pdf, err := chromedp.Call(b.ctx, page.PrintToPDF, page.PrintToPDFParams{PaperWidth: 8.27, PaperHeight: 11.69})
	b.must(err)
	if closed := b.count("details:not([open])"); closed > 0 {
		b.t.Errorf("%d folds of %s stay closed on paper", closed, name)
	}
	if dir := os.Getenv(webShots); dir != "" {
		b.must(os.WriteFile(filepath.Join(dir, name+".pdf"), pdf.Data, 0o644))
	}
}

func (b *browser) count(selector string) int {
	b.t.Helper()
	return webEval[int](b, "document.querySelectorAll(%q).length", selector)
}

// press uses a link or a button, by keyboard.
func (b *browser) press(selector string) {
	b.t.Helper()
	b.enter(selector, "\r")
}

// enter gives an element the focus, and types.
func (b *browser) enter(selector, keys string) {
	b.t.Helper()
	b.sees(selector)
	if !webEval[bool](b, "(e => (e.focus(), e === document.activeElement))(document.querySelector(%q))", selector) {
		b.t.Fatalf("the keyboard cannot reach %s", selector)
	}
	b.do(chromedp.KeyEvent(keys))
}

// look checks that the page fits a phone and a laptop, and takes their screenshots if they are wanted.
func (b *browser) look(name string) {
	b.t.Helper()
	for _, screen := range []struct {
		name, scheme  string
		width, height int64
		scale         float64
	}{{"phone", "light", 390, 844, 2}, {"dark", "dark", 1440, 900, 1}, {"laptop", "light", 1440, 900, 1}} {
		b.do(chromedp.EmulateViewport(screen.width, screen.height, chromedp.EmulateScale(screen.scale)))
		if width := webEval[int64](b, "document.documentElement.scrollWidth"); width > screen.width {
			b.t.Errorf("%s is %d pixels wide on a screen of %d", name, width, screen.width)
		}
		if dir := os.Getenv(webShots); dir != "" {
			media := emulation.SetEmulatedMediaParams{Features: []*emulation.MediaFeature{{Name: "prefers-color-scheme", Value: screen.scheme}}}
			_, err := chromedp.Call(b.ctx, emulation.SetEmulatedMedia, media)
			b.must(err)
			// Plants that are out of sight are not drawn, so the screen grows to hold the page.
			height := max(screen.height, min(2400, webEval[int64](b, "document.documentElement.scrollHeight")))
			b.do(chromedp.EmulateViewport(screen.width, height, chromedp.EmulateScale(screen.scale)), chromedp.Sleep(100*time.Millisecond))
			png, err := webRun(b, chromedp.CaptureScreenshot())
			b.must(errors.Join(err, os.WriteFile(filepath.Join(dir, name+"-"+screen.name+".png"), png, 0o644)))
		}
	}
}
