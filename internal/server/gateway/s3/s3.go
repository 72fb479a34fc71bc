// Package s3 is a read-only S3 endpoint with path-style addressing. Each collection and project
// that a user may read is a bucket, and so is each tag. Their regular files are the objects.
//
// Every request is authorized by a linearizable read, and no reply holds an unverified byte.
package s3

import (
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/server/gateway/web"
)

const xmlNamespace = "http://s3.amazonaws.com/doc/2006-03-01/"

// errorCodes gives the S3 code of an error that has only an HTTP status.
var errorCodes = map[int]string{
	http.StatusBadRequest: "InvalidArgument", http.StatusForbidden: "AccessDenied", http.StatusNotFound: "NoSuchKey",
	http.StatusConflict: "ContentChanged", http.StatusPreconditionFailed: "PreconditionFailed",
	http.StatusRequestedRangeNotSatisfiable: "InvalidRange", http.StatusServiceUnavailable: "ServiceUnavailable",
}

// knownParameters are the query parameters of the served operations. Any other selects another one.
var knownParameters = []string{
	"x-id", "list-type", "prefix", "delimiter", "encoding-type", "max-keys", "marker", "start-after", "continuation-token", "fetch-owner",
	"max-buckets", "bucket-region", "location", "versioning", "tagging",
}

// Handler serves the endpoint for the users of one site.
type Handler struct {
	site     string
	issuer   *Issuer
	clock    *identity.Clock
	clients  *web.Clients
	versions *VersionLog
}

// NewHandler returns a handler that accepts the credentials of issuer.
func NewHandler(
	site string, issuer *Issuer, clients *web.Clients, versions *VersionLog, clock *identity.Clock,
) *Handler {
	return &Handler{site: site, issuer: issuer, clients: clients, versions: versions, clock: clock}
}

// call is one authenticated request.
type call struct {
	*Handler
	response http.ResponseWriter
	request  *http.Request
	query    url.Values
	key      accessKey
	user     *web.Client
	// bucket is target.Name, or PROJECT_TAG.
	bucket string
	target client.Target
}

func (h *Handler) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	err := h.serveRequest(response, request)
	if err == nil {
		return
	}
	var failure *apiError
	if !errors.As(err, &failure) {
		status := web.GetStatusCode(err)
		failure = &apiError{status: status, Code: cmp.Or(errorCodes[status], "InternalError"), Message: err.Error()}
	}
	writeXML(response, failure.status, "Error", adaptListingError(request, failure))
}

func parseTarget(request *http.Request) (target client.Target) {
	target.Name, target.Path, _ = strings.Cut(strings.TrimPrefix(request.URL.Path, "/"), "/")
	return target
}

func (h *Handler) serveRequest(response http.ResponseWriter, request *http.Request) error {
	query, err := url.ParseQuery(request.URL.RawQuery)
	if err != nil {
		return newError(http.StatusBadRequest, "InvalidURI", "the query is malformed: %v", err)
	}
	key, err := h.issuer.authenticateRequest(request, query, h.clock.GetTime())
	if err != nil {
		return err
	}
	if request.Method != http.MethodGet && request.Method != http.MethodHead {
		return newError(http.StatusMethodNotAllowed, "MethodNotAllowed", "buckets are read-only; change the original files instead")
	}
	for name := range query {
		if !slices.Contains(knownParameters, name) && !strings.HasPrefix(name, "X-Amz-") && !strings.HasPrefix(name, "response-") {
			return newError(http.StatusNotImplemented, "NotImplemented", "the parameter %q is not supported", name)
		}
	}
	c := &call{Handler: h, response: response, request: request, query: query, key: key}
	user := principal.Principal{
		Site: h.site, Role: principal.RoleUser, Name: key.userName, Generation: key.generation, History: key.history,
	}
	if c.user, err = h.clients.Acquire(user); err != nil {
		return err
	}
	defer c.user.Release()
	if err := c.user.VerifyGateway(request.Context(), false); err != nil {
		return err
	}
	if err := key.verifyLoginNotLost(c.user.Profile.Trust); err != nil {
		return err
	}
	c.target = parseTarget(request)
	c.bucket = c.target.Name
	// No name has an underscore, and S3 clients accept that in a bucket, unlike "@".
	if project, tag, _ := strings.Cut(c.bucket, "_"); tag != "" {
		c.target.Name, c.target.Tag = project, tag
	}
	switch {
	case c.target == client.Target{}:
		return c.listBuckets()
	case query.Has("location"):
		return c.sendBucketProperty("LocationConstraint", struct{}{})
	case query.Has("versioning"):
		return c.sendBucketProperty("VersioningConfiguration", struct{}{})
	case query.Has("tagging"):
		return c.sendBucketProperty("Tagging", struct{ TagSet struct{} }{})
	case c.target.Path == "" && request.Method == http.MethodHead:
		return c.user.CheckName(request.Context(), c.target)
	case c.target.Path == "":
		return c.listObjects()
	case request.Method == http.MethodHead:
		return c.headObject()
	default:
		return c.getObject()
	}
}

// sendBucketProperty answers for a property that no bucket or object has.
func (c *call) sendBucketProperty(element string, value any) error {
	if err := c.user.CheckName(c.request.Context(), c.target); err != nil {
		return err
	}
	writeXML(c.response, http.StatusOK, element, value)
	return nil
}

func (c *call) listBuckets() error {
	collections, projects, err := c.user.ListNames(c.request.Context())
	if err != nil {
		return err
	}
	type bucket struct{ Name, CreationDate string }
	result := struct {
		OwnerID string `xml:"Owner>ID"`
		Buckets struct{ Bucket []bucket }
	}{OwnerID: c.user.GetUser()}
	var names []string
	for _, collection := range collections {
		names = append(names, collection.Name)
	}
	for _, project := range projects {
		names = append(names, project.Name)
	}
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.HasPrefix(name, c.query.Get("prefix")) {
			result.Buckets.Bucket = append(result.Buckets.Bucket, bucket{name, formatTime(time.Unix(0, 0))})
		}
	}
	writeXML(c.response, http.StatusOK, "ListAllMyBucketsResult", result)
	return nil
}

// apiError is an error with an S3 code.
type apiError struct {
	status        int
	Code, Message string
}

func newError(status int, code, format string, arguments ...any) error {
	return &apiError{status: status, Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func (e *apiError) Error() string { return e.Code + ": " + e.Message }

func writeXML(response http.ResponseWriter, status int, element string, value any) {
	start := xml.StartElement{Name: xml.Name{Local: element}}
	if status == http.StatusOK {
		start.Name.Space = xmlNamespace
	}
	response.Header().Set("Content-Type", "application/xml")
	response.WriteHeader(status)
	if _, err := io.WriteString(response, xml.Header); err == nil {
		_ = xml.NewEncoder(response).EncodeElement(value, start) // The client has left.
	}
}

// formatTime omits fractions of a second, as Amazon S3 does. The AWS CLI requires that to find a file unchanged.
func formatTime(moment time.Time) string {
	return moment.Truncate(time.Second).UTC().Format("2006-01-02T15:04:05.000Z")
}
