package s3

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/gateway/web"
)

// deliveryTimeout is the time after which a reply that is still in the socket's buffer counts as broken.
const deliveryTimeout = 2 * time.Minute

func (c *call) newNoSuchKeyError() error {
	return newError(http.StatusNotFound, "NoSuchKey", "%q is not a regular file in %q", c.target.Path, c.target.Name)
}

func (c *call) headObject() error {
	entry, err := c.user.FindFile(c.request.Context(), c.target)
	if entry == nil {
		return cmp.Or(err, c.newNoSuchKeyError())
	}
	if entry.Withdrawn {
		return newError(http.StatusForbidden, "AccessDenied", "%q has been withdrawn from %q", entry.Path, c.target.Name)
	}
	reply, err := c.planReply(entry)
	if err == nil {
		reply.WriteHeader(c.response)
	}
	return err
}

func (c *call) getObject() error {
	ctx := c.request.Context()
	file, err := c.user.OpenFile(ctx, c.target, client.OpenOptions{})
	if err != nil {
		return cmp.Or(c.user.CheckAbsence(ctx, c.target.Name, err), c.newNoSuchKeyError())
	}
	if c.mayOverlayReplies() {
		c.versions.downloads.recordRequest(newVersionRecord(c.key, c.target.Name, file.Entry))
	}
	reply, err := c.planReply(&file.Entry)
	if err != nil {
		return err
	}
	if !reply.IsPartial && !reply.IsValidated && c.mayOverlayReplies() {
		return c.sendRepeatableReply(file, reply)
	}
	err = c.user.SendFile(ctx, c.response, file, reply)
	return c.explainReadError(file, err)
}

// mayOverlayReplies reports whether the client repeats a GET whose connection has closed, and writes the reply over
// the first one without truncating it.
func (c *call) mayOverlayReplies() bool {
	agent := c.request.UserAgent()
	return c.request.Method == http.MethodGet &&
		(strings.Contains(strings.ToLower(agent), "botocore") || strings.HasPrefix(agent, "aws-cli/"))
}

// sendRepeatableReply sends a whole file, which is in the downloadTable until the client, and not only a
// proxy, has all of it.
func (c *call) sendRepeatableReply(file *client.File, reply web.Reply) error {
	downloads := &c.versions.downloads
	begun, err := downloads.beginDownload(c.key, newVersionRecord(c.key, c.target.Name, file.Entry))
	if begun == nil {
		return cmp.Or(err, newError(http.StatusPreconditionFailed, "PreconditionFailed",
			"these keys have an unfinished download of another version of %q; try again in %.0f s, or run "+
				"`fedstore s3 credentials` for new keys", file.Path, repetitionTimeout.Seconds()))
	}
	isDelivered := false
	defer func() { // SendFile panics if it fails after the first byte, and otherwise returns err.
		if !isDelivered {
			downloads.endDownload(begun, err != nil)
		}
	}()
	if err = c.user.SendFile(c.request.Context(), c.response, file, reply); err != nil {
		return c.explainReadError(file, err)
	}
	ctx, cancel := context.WithTimeout(c.request.Context(), deliveryTimeout)
	defer cancel()
	isDelivered = transport.WaitForDelivery(ctx, c.response) == nil
	switch {
	case !isDelivered:
	case isProxied(c.request, c.address):
		// A proxy may close its connection, or reuse it for another client, while it still holds the reply.
		time.AfterFunc(repetitionTimeout, func() { downloads.endDeliveredDownload(begun, false) })
	default:
		transport.AfterReply(ctx, func(isReused bool) { downloads.endDeliveredDownload(begun, isReused) })
	}
	return nil
}

// isProxied reports whether request has a proxy's header, or was sent to another address than gatewayAddress.
// The signature covers Host, so a proxy cannot rewrite it.
func isProxied(request *http.Request, gatewayAddress string) bool {
	for _, name := range []string{"Via", "Forwarded", "X-Forwarded-For"} {
		if request.Header.Get(name) != "" {
			return true
		}
	}
	return !strings.EqualFold(strings.TrimSuffix(request.Host, ":443"), strings.TrimSuffix(gatewayAddress, ":443"))
}

// explainReadError looks file up again after a refusal, which a source also gives after a revocation or an update.
func (c *call) explainReadError(file *client.File, readErr error) error {
	kind := client.GetErrorKind(readErr)
	if kind != client.KindNotFound && kind != client.KindCorrupt && kind != client.KindDenied {
		return readErr
	}
	current, err := c.user.FindFile(c.request.Context(), c.target)
	if current == nil {
		return cmp.Or(err, c.newNoSuchKeyError())
	}
	return classifyRefusal(readErr, file.Hash != current.Hash)
}

func classifyRefusal(readErr error, isReplaced bool) error {
	switch {
	case isReplaced:
		return newError(http.StatusServiceUnavailable, "ServiceUnavailable",
			"the object was replaced during this request; try again")
	case client.GetErrorKind(readErr) == client.KindDenied:
		return readErr
	default:
		return newError(http.StatusConflict, "ContentChanged", "%v", readErr)
	}
}

// planReply records the version of every reply, because a client may resume a whole download with a
// range, or plan its ranges from the size in a HEAD reply.
func (c *call) planReply(entry *client.Entry) (web.Reply, error) {
	// rclone reads the exact mtime from this header.
	if nanos := entry.ModificationTime.UnixNano(); nanos >= 0 {
		c.response.Header()["x-amz-meta-mtime"] = []string{fmt.Sprintf("%d.%09d", nanos/1e9, nanos%1e9)}
	}
	reply, planErr := web.PlanReply(c.response.Header(), c.request, entry)
	// A client takes an unsatisfiable range for the end of the version that it was reading.
	if planErr != nil && !errors.Is(planErr, web.ErrInvalidRange) {
		return web.Reply{}, planErr
	}
	c.versions.downloads.recordShownVersions(c.key, c.target.Name, *entry)
	listed, err := c.versions.findListedVersion(c.key, c.target.Name, *entry)
	if err != nil {
		return web.Reply{}, err
	}
	mayMix, err := c.mayContinueOtherVersion(entry, reply, listed)
	// The listing files thereby know the latest version of each object that they have.
	if err == nil && listed.isUnannouncedChange() {
		err = c.versions.addListedVersions(c.key, c.target.Name, *entry)
	}
	if err != nil {
		return web.Reply{}, err
	}
	hasOtherVersion, err := c.versions.recordVersions(c.key, c.target.Name, *entry)
	if err != nil {
		return web.Reply{}, err
	}
	if mayMix || hasOtherVersion && (reply.IsPartial || reply.HasDateCondition) && !reply.IsValidated {
		c.response.Header().Del("Content-Range")
		return web.Reply{}, newError(http.StatusPreconditionFailed, "PreconditionFailed",
			"%q may have changed since these keys first read it, so this request needs If-Match; download it again "+
				"in one request, or run `fedstore s3 credentials` for new keys", entry.Path)
	}
	return reply, planErr
}

// mayContinueOtherVersion covers the requests for which the result of recordVersions does not suffice.
func (c *call) mayContinueOtherVersion(entry *client.Entry, reply web.Reply, listed versionHistory) (bool, error) {
	isListed := listed != versionHistory{}
	switch {
	case reply.IsValidated:
	case reply.IsPartial:
		if isListed || !c.versions.isListingLogFull(c.key) {
			return listed.hasOtherVersion || c.versions.mayLackRecords(c.key), nil
		}
		sent, err := c.versions.findVersion(getDayPrefix(c.key), c.key, c.target.Name, *entry)
		return !sent.isLatest || sent.hasOtherVersion, err
	case reply.HasDateCondition && c.versions.mayLackRecords(c.key):
		return true, nil
	case c.mayOverlayReplies():
		// A download can also break beyond a proxy that has closed its connection, unseen by the downloadTable. These
		// clients precede a new one with a HEAD or a listing.
		if isListed {
			return !listed.isLatest, nil
		}
		sent, err := c.versions.findVersion(getDayPrefix(c.key), c.key, c.target.Name, *entry)
		return sent.isUnannouncedChange(), err
	}
	return false, nil
}
