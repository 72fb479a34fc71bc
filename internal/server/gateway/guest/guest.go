// Package guest serves one tag of a project to the holder of a secret URL, who needs no account.
//
// A core authenticates each request with a linearizable read. The gateway then reads as the guest's principal, so
// agents, stores and key holders authorize and audit it like any reader. No reply has the text of an error, which could
// name a user, a node or another project, and nothing here logs a request.
package guest

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"net/http"
	"path"
	"strings"
	"time"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/server/gateway/web"
)

const (
	securityPolicy = "default-src 'none'; style-src 'unsafe-inline'; form-action 'self'; frame-ancestors 'none'; base-uri 'none'"
	// authenticationTimeout spans an election.
	authenticationTimeout = 15 * time.Second
)

// explanations has the text of each status.
var explanations = map[int]string{
	http.StatusNotFound:            "Nothing is at this address, or its access has ended. Ask the person who gave it to you.",
	http.StatusForbidden:           "This has been withdrawn, or guests may not read it now. Ask the person who gave you the address.",
	http.StatusConflict:            "A file is withdrawn, or its original has changed and it has no durable copy.",
	http.StatusMethodNotAllowed:    "Guests only read.",
	http.StatusTooManyRequests:     "Too many requests. Try again in a moment.",
	http.StatusServiceUnavailable:  "The data cannot be reached now. Try again later.",
	http.StatusInternalServerError: "The request has failed.",
}

// Handler serves the paths beneath client.GuestPathPrefix.
type Handler struct {
	core    pb.GuestsClient
	clients *web.Clients
	limits  *rateLimits
}

// NewHandler returns a handler for the guests of the site of core, which a gateway calls.
func NewHandler(core pb.GuestsClient, clients *web.Clients) *Handler {
	return &Handler{core: core, clients: clients, limits: newRateLimits()}
}

// call is one authenticated request.
type call struct {
	response http.ResponseWriter
	request  *http.Request
	session  *pb.GuestSession
	guest    *web.Client
	// basePath is the result of getBaseURL.
	basePath string
}

func (h *Handler) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	header := response.Header()
	header.Set("Content-Security-Policy", securityPolicy)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Referrer-Policy", "no-referrer")
	header.Set("Cache-Control", "no-store")
	header.Set("X-Robots-Tag", "noindex")
	if request.Method != http.MethodGet && request.Method != http.MethodHead {
		header.Set("Allow", "GET, HEAD")
		sendStatus(response, http.StatusMethodNotAllowed)
		return
	}
	switch err := h.serveRequest(response, request); {
	case err == nil:
	case errors.Is(err, errRateLimited):
		header.Set("Retry-After", "1")
		sendStatus(response, http.StatusTooManyRequests)
	case errcode.Get(err) == errcode.Invalid: // A path that is not valid, or not a file's.
		sendStatus(response, http.StatusNotFound)
	default:
		sendStatus(response, web.GetStatusCode(err))
	}
}

func sendStatus(response http.ResponseWriter, status int) {
	response.Header().Del("Content-Disposition")
	http.Error(response, cmp.Or(explanations[status], http.StatusText(status)), status)
}

func (h *Handler) serveRequest(response http.ResponseWriter, request *http.Request) error {
	secret, route, _ := strings.Cut(strings.TrimPrefix(request.URL.Path, client.GuestPathPrefix), "/")
	session, err := h.authenticateGuest(request, sha256.Sum256([]byte(secret)))
	if err != nil {
		return err
	}
	c := &call{response: response, request: request, session: session, basePath: getBaseURL(request)}
	if c.guest, err = h.clients.Acquire(principal.FromSubject(session.Subject)); err != nil {
		return err
	}
	defer c.guest.Release()
	kind, path, _ := strings.Cut(route, "/")
	switch {
	case route == "" || route == "files":
		return c.sendDirectory("")
	case kind == "files" && (path == "" || strings.HasSuffix(path, "/")):
		return c.sendDirectory(strings.TrimSuffix(path, "/"))
	case route == "directory":
		return c.sendDirectory(request.URL.Query().Get("path"))
	case kind == "files":
		return c.sendFile(path)
	case kind == escapedFileRoute:
		nameOffset := strings.LastIndex(path, "/") + 1
		return c.sendFile(path[:nameOffset] + strings.ReplaceAll(path[nameOffset:], "%25", "%"))
	case kind == "archive":
		return c.sendArchive(strings.TrimSuffix(path, "/"))
	case route == "manifest":
		return c.sendManifest()
	case route == "all":
		return c.sendAllFiles()
	}
	return errcode.New(errcode.NotFound, "route %.80q does not exist", route)
}

func (h *Handler) authenticateGuest(request *http.Request, hash secretHash) (*pb.GuestSession, error) {
	source := getSource(request.RemoteAddr)
	if err := h.limits.waitForTurn(request.Context(), hash, source); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(request.Context(), authenticationTimeout)
	defer cancel()
	session, err := h.core.AuthenticateGuest(ctx, &pb.AuthenticateGuestRequest{SecretHash: hash[:]})
	if errcode.IsUnimplemented(err) {
		return nil, errcode.New(errcode.NotFound, "the core runs a release without guests")
	}
	if err == nil {
		h.limits.addGuest(hash)
	}
	return session, err
}

func (c *call) getTarget(path string) client.Target {
	return client.Target{Name: c.session.Project, Tag: c.session.Tag.GetName(), Path: path}
}

// sendFile needs no validator for a range, because a tag has one version of each path.
func (c *call) sendFile(filePath string) error {
	ctx := c.request.Context()
	file, err := c.guest.OpenFile(ctx, c.getTarget(filePath), client.OpenOptions{})
	if client.GetErrorKind(err) == client.KindInvalid {
		if entry, _, statErr := c.guest.Stat(ctx, c.getTarget(filePath)); statErr == nil && entry.Type == client.TypeDirectory {
			http.Redirect(c.response, c.request, c.request.URL.EscapedPath()+"/", http.StatusFound)
			return nil
		}
	}
	if err != nil {
		return err
	}
	reply, err := web.PlanReply(c.response.Header(), c.request, &file.Entry)
	if err != nil {
		return err
	}
	c.response.Header().Set("Content-Disposition", web.FormatDisposition(path.Base(filePath)))
	if c.request.Method == http.MethodHead {
		reply.WriteHeader(c.response)
		return nil
	}
	return c.guest.SendFile(ctx, c.response, file, reply)
}

func (c *call) sendManifest() error {
	return c.sendStream("text/plain; charset=utf-8", func(output io.Writer) error {
		_, _, err := c.guest.WriteVersionManifest(c.request.Context(), c.session.Project, output, client.ManifestOptions{Tag: c.session.Tag.GetName()})
		return err
	})
}
