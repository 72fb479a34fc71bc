// Package console is the gateway's web console. Researchers browse and download their projects and
// collections; administrators also see stripes, repair and traffic.
//
// It only reads. Its pages are rendered on the server with html/template and contain no script.
// A browser signs in with a single-use link that the holder of a profile has requested.
package console

import (
	"bytes"
	"cmp"
	"context"
	"embed"
	"html/template"
	"net/http"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/server/gateway/web"
)

const (
	// PathPrefix begins every path of the console. It cannot be the name of a bucket.
	PathPrefix = "/_console"
	// cookieName has the prefix with which browsers insist on HTTPS and on this very host.
	cookieName     = "__Host-fedstore-session"
	securityPolicy = "default-src 'none'; style-src 'self'; img-src data:; form-action 'self'; frame-ancestors 'none'; base-uri 'none'"

	linkLifetime    = 5 * time.Minute
	sessionLifetime = 12 * time.Hour
)

//go:embed assets
var assets embed.FS

// Console is an http.Handler for the paths beneath PathPrefix.
type Console struct {
	clients         *web.Clients
	routes          http.Handler
	templates       *template.Template
	links, sessions tokenTable
	history         *history
	// findUser reads linearizably, and returns nil if no majority answers.
	findUser func(ctx context.Context, name string) *pb.User
}

// page is the data of every template.
type page struct {
	Title string
	// Viewer is zero before sign-in.
	Viewer principal.Principal
	// RefreshSeconds is 0 for a page that does not reload itself.
	RefreshSeconds int
	Content        any
}

// pageHandler serves a signed-in viewer. If it returns an error, it has sent nothing.
type pageHandler func(response http.ResponseWriter, request *http.Request, viewer *web.Client) error

// New returns a console that acts through clients.
func New(clients *web.Clients, findUser func(ctx context.Context, name string) *pb.User) *Console {
	c := &Console{clients: clients, history: newHistory(clients), findUser: findUser}
	c.templates = template.Must(template.New("").Funcs(template.FuncMap{
		"escapeText": names.EscapeText, "escapeName": escapeName, "formatBytes": humanize.IBytes, "formatTime": formatTime,
		"formatCount": func(count uint64) string { return humanize.Comma(int64(count)) },
	}).ParseFS(assets, "assets/*.html"))
	routes := http.NewServeMux()
	routes.HandleFunc("GET "+PathPrefix+"/style.css", func(response http.ResponseWriter, request *http.Request) {
		http.ServeFileFS(response, request, assets, "assets/style.css")
	})
	routes.HandleFunc("GET "+PathPrefix+"/sign-in", c.signIn)
	routes.HandleFunc("POST "+PathPrefix+"/sign-out", c.signOut)
	for pattern, handler := range map[string]pageHandler{
		"/{$}": c.showHome, "/sites": c.showSites,
		"/browse/{name}": c.showDirectory, "/download/{name}": c.downloadFile, "/archive/{name}": c.downloadArchive,
	} {
		routes.Handle("GET "+PathPrefix+pattern, c.requireSession(handler))
	}
	c.routes = http.NewCrossOriginProtection().Handler(routes)
	return c
}

// Close stops the console's background work.
func (c *Console) Close() { c.history.stop() }

func (c *Console) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	header := response.Header()
	header.Set("Content-Security-Policy", securityPolicy)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Referrer-Policy", "same-origin")
	header.Set("Cache-Control", "no-store")
	c.routes.ServeHTTP(response, request)
}

// IssueSignInPath returns a path that signs one browser in as principal, whom the caller has
// authenticated.
func (c *Console) IssueSignInPath(principal principal.Principal) (path string, expiry time.Time) {
	return PathPrefix + "/sign-in?token=" + c.links.addToken(principal, linkLifetime), time.Now().Add(linkLifetime)
}

func (c *Console) signIn(response http.ResponseWriter, request *http.Request) {
	token := request.URL.Query().Get("token")
	if _, isValid := c.links.findToken(token); isValid && request.Method == http.MethodHead {
		return // Link checkers send HEAD, which must leave the link valid.
	}
	principal, isValid := c.links.takeToken(token)
	if !isValid {
		c.renderPage(response, http.StatusUnauthorized, "sign-in", page{Title: "Sign in", Content: "This link has been used or has expired."})
		return
	}
	c.sessions.takeToken(getSessionToken(request)) // The browser could no longer sign out of it.
	setSessionCookie(response, c.sessions.addToken(principal, sessionLifetime), int(sessionLifetime.Seconds()))
	http.Redirect(response, request, PathPrefix+"/", http.StatusSeeOther)
}

func (c *Console) signOut(response http.ResponseWriter, request *http.Request) {
	c.sessions.takeToken(getSessionToken(request))
	setSessionCookie(response, "", -1)
	http.Redirect(response, request, PathPrefix+"/", http.StatusSeeOther)
}

func setSessionCookie(response http.ResponseWriter, token string, maxAgeSeconds int) {
	http.SetCookie(response, &http.Cookie{Name: cookieName, Value: token, Path: "/", MaxAge: maxAgeSeconds, Secure: true, HttpOnly: true, SameSite: http.SameSiteLaxMode})
}

func getSessionToken(request *http.Request) string {
	if cookie, err := request.Cookie(cookieName); err == nil {
		return cookie.Value
	}
	return ""
}

func (c *Console) requireSession(handler pageHandler) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		principal, isValid := c.sessions.findToken(getSessionToken(request))
		if !isValid {
			c.renderPage(response, http.StatusUnauthorized, "sign-in", page{Title: "Sign in"})
			return
		}
		viewer, err := c.clients.Acquire(principal)
		if err == nil {
			defer viewer.Release()
			// Some pages make no call that a core could refuse.
			err = cmp.Or(viewer.VerifyGateway(request.Context()), viewer.VerifyNotRevoked())
		}
		if err == nil {
			err = handler(response, request, viewer)
		}
		if err != nil {
			status := web.GetStatusCode(err)
			c.renderPage(response, status, "error", page{Title: http.StatusText(status), Viewer: principal, Content: err.Error()})
		}
	}
}

func (c *Console) renderPage(response http.ResponseWriter, status int, templateName string, data page) {
	var body bytes.Buffer
	if err := c.templates.ExecuteTemplate(&body, templateName, data); err != nil {
		http.Error(response, err.Error(), http.StatusInternalServerError)
		return
	}
	response.Header().Set("Content-Type", "text/html; charset=utf-8")
	response.WriteHeader(status)
	_, _ = body.WriteTo(response)
}

// formatTime returns "" for the zero time.
func formatTime(moment time.Time) string {
	if moment.IsZero() {
		return ""
	}
	return moment.UTC().Format("2006-01-02 15:04 UTC")
}
