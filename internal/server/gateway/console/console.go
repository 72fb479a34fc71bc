// Package console is the gateway's web console. Researchers find, download and share their files; administrators see
// whether data is at risk.
//
// Its pages are rendered on the server with html/template and contain no script. A browser signs in through the site's
// identity provider, or with a single-use link that the holder of a profile has requested.
package console

import (
	"bytes"
	"cmp"
	"context"
	"embed"
	"html/template"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/server/gateway/web"
)

const (
	// PathPrefix begins every path of the console. It cannot be the name of a bucket.
	PathPrefix     = "/_console"
	securityPolicy = "default-src 'none'; style-src 'self'; img-src data:; form-action 'self'; frame-ancestors 'none'; base-uri 'none'"

	// readTimeout bounds the reads of a page, and outlasts the election of a leader.
	readTimeout = 8 * time.Second
	// detailTimeout bounds the wait for what a page can do without.
	detailTimeout = 500 * time.Millisecond
)

//go:embed assets
var assets embed.FS

// Options configure a Console.
type Options struct {
	Clients *web.Clients
	// FindUser reads linearizably, and returns nil if no majority answers.
	FindUser func(ctx context.Context, name string) *pb.User
	// URL is the gateway's, without a path.
	URL string
	// Provider is nil if the site has none.
	Provider IdentityProvider
	Trust    *identity.Trust
}

// Console is an http.Handler for the paths beneath PathPrefix.
type Console struct {
	options         Options
	routes          http.Handler
	templates       *template.Template
	links, sessions tokenTable
	history         *history
	counts          countLimiter
	// restoreMutex guards restoreIndex, which is the first index of the history whose restore endLostSessions has last applied.
	restoreMutex sync.Mutex
	restoreIndex uint64
	// updates joins the concurrent submissions of one form of updateItems.
	updates singleflight.Group
	// lifetime ends with Close.
	lifetime context.Context
	stop     context.CancelFunc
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

// exchange is one request of a signed-in viewer.
type exchange struct {
	console  *Console
	response http.ResponseWriter
	request  *http.Request
	viewer   *web.Client
}

// handler serves an exchange. If it returns an error, it has sent nothing.
type handler func(ctx context.Context, e *exchange) error

// New returns a console.
func New(options Options) *Console {
	c := &Console{options: options}
	c.lifetime, c.stop = context.WithCancel(context.Background())
	c.history = &history{clients: options.Clients, lifetime: c.lifetime}
	c.templates = template.Must(template.New("").Funcs(templateFunctions).ParseFS(assets, "assets/*.html"))
	routes := http.NewServeMux()
	routes.HandleFunc("GET "+PathPrefix+"/style.css", func(response http.ResponseWriter, request *http.Request) {
		http.ServeFileFS(response, request, assets, "assets/style.css")
	})
	routes.HandleFunc("GET "+PathPrefix+"/sign-in", c.redeemLink)
	routes.HandleFunc("GET "+PathPrefix+"/sign-in/start", c.startProviderSignIn)
	routes.HandleFunc("GET "+callbackPath, c.finishProviderSignIn)
	routes.HandleFunc("POST "+PathPrefix+"/sign-out", c.signOut)
	for pattern, serve := range map[string]handler{
		"GET /":                 showUnknownPage,
		"GET /{$}":              showHome,
		"GET /sites":            showSites,
		"GET /usage":            withReadTimeout(showUsage),
		"GET /jobs":             withReadTimeout(showJobs),
		"GET /search":           withReadTimeout(showSearch),
		"GET /groups":           withReadTimeout(showGroups),
		"GET /browse/{name}":    withReadTimeout(showDirectory),
		"GET /versions/{name}":  withReadTimeout(showVersions),
		"GET /about/{name}":     withReadTimeout(showDescription),
		"GET /sharing/{name}":   withReadTimeout(showGrants),
		"GET /update/{name}":    withReadTimeout(showUpdate),
		"GET /activity/{name}":  showActivity,
		"GET /find/{name}":      findFiles,
		"GET /download/{name}":  downloadFile,
		"GET /archive/{name}":   downloadArchive,
		"GET /select/{name}":    withReadTimeout(showSelection),
		"POST /select/{name}":   storeSelection,
		"POST /create/{name}":   acceptForm(createProject),
		"POST /add/{name}":      acceptForm(addToProject),
		"POST /remove/{name}":   acceptForm(removeItems),
		"POST /update/{name}":   ignoreCancellation(acceptForm(updateItems)),
		"POST /delete/{name}":   acceptForm(deleteName),
		"POST /grant/{name}":    acceptForm(setGrant),
		"POST /revoke/{name}":   acceptForm(revokeGrant),
		"POST /describe/{name}": acceptForm(describeProject),
		"POST /tag/{name}":      acceptForm(createTag),
		"POST /guest/{name}":    acceptForm(createGuest),
		"POST /protect/{name}":  acceptForm(startJob),
		"POST /cancel":          acceptForm(cancelJob),
		"POST /groups":          acceptForm(createGroup),
	} {
		routes.Handle(strings.Replace(pattern, " ", " "+PathPrefix, 1), c.requireSession(serve))
	}
	c.routes = http.NewCrossOriginProtection().Handler(routes)
	return c
}

// Close stops the console's background work.
func (c *Console) Close() { c.stop() }

func (c *Console) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	header := response.Header()
	header.Set("Content-Security-Policy", securityPolicy)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Referrer-Policy", "same-origin")
	header.Set("Cache-Control", "no-store")
	if path := request.URL.Path; strings.HasSuffix(path, "/") && strings.HasPrefix(path[:len(path)-1], PathPrefix+"/") {
		http.Redirect(response, request, (&url.URL{Path: path[:len(path)-1], RawQuery: request.URL.RawQuery}).String(), http.StatusFound)
		return
	}
	c.routes.ServeHTTP(response, request)
}

func withReadTimeout(serve handler) handler {
	return func(ctx context.Context, e *exchange) error {
		ctx, cancel := context.WithTimeout(ctx, readTimeout)
		defer cancel()
		return serve(ctx, e)
	}
}

// ignoreCancellation lets serve finish although the browser has left, as it does at the second click of a double click.
func ignoreCancellation(serve handler) handler {
	return func(ctx context.Context, e *exchange) error {
		ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
		defer cancel()
		defer context.AfterFunc(e.console.lifetime, cancel)()
		return serve(ctx, e)
	}
}

func (c *Console) requireSession(serve handler) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		principal, isValid := c.sessions.findToken(getSessionToken(request))
		if !isValid {
			c.renderSignIn(response, request, http.StatusUnauthorized, "")
			return
		}
		viewer, err := c.options.Clients.Acquire(principal)
		e := &exchange{c, response, request, viewer}
		if err == nil {
			defer viewer.Release()
			// Some pages make no call that a core could refuse.
			err = cmp.Or(viewer.VerifyGateway(request.Context(), e.showsOnlyStatus()), viewer.VerifyNotRevoked(),
				c.verifySessionNotLost(request))
		}
		if err == nil {
			err = serve(request.Context(), e)
		}
		if err != nil {
			status := web.GetStatusCode(err)
			c.renderPage(response, status, "error", page{Title: http.StatusText(status), Viewer: principal, Content: e.explainError(err)})
		}
	}
}

// showsOnlyStatus reports whether the page has no file or name, and is needed during an outage.
func (e *exchange) showsOnlyStatus() bool {
	return e.viewer.Profile.Principal.Role == principal.RoleAdmin || e.request.URL.Path == PathPrefix+"/sites"
}

func (e *exchange) newPage(title string, content any) page {
	return page{Title: escapeText(title), Viewer: e.viewer.Profile.Principal, Content: content}
}

// renderPage always returns nil, as the result of a handler.
func (e *exchange) renderPage(templateName, title string, content any) error {
	e.console.renderPage(e.response, http.StatusOK, templateName, e.newPage(title, content))
	return nil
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
