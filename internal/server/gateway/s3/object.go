package s3

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/server/gateway/web"
)

func (c *call) newNoSuchKeyError() error {
	return newError(http.StatusNotFound, "NoSuchKey", "%q is not a regular file in %q", c.target.Path, c.bucket)
}

func (c *call) headObject() error {
	entry, err := c.user.FindFile(c.request.Context(), c.target)
	if entry == nil {
		return cmp.Or(err, c.newNoSuchKeyError())
	}
	if entry.Withdrawn {
		return newError(http.StatusForbidden, "AccessDenied", "%q has been withdrawn from %q", entry.Path, c.bucket)
	}
	if entry.Replaced {
		return client.NewReplacedError(entry.Path)
	}
	reply, err := c.planReply(entry)
	if err == nil {
		c.setContentAttribute(entry)
		reply.WriteHeader(c.response)
	}
	return err
}

func (c *call) getObject() error {
	ctx := c.request.Context()
	file, err := c.user.OpenFile(ctx, c.target, client.OpenOptions{})
	if err != nil {
		return cmp.Or(c.user.CheckAbsence(ctx, c.target, err), c.newNoSuchKeyError())
	}
	reply, err := c.planReply(&file.Entry)
	if err != nil {
		return err
	}
	err = c.user.SendFile(ctx, c.response, file, reply)
	return c.explainReadError(file, err)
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
	if nanos := web.GetLastModified(entry).UnixNano(); nanos >= 0 {
		c.response.Header()["x-amz-meta-mtime"] = []string{fmt.Sprintf("%d.%09d", nanos/1e9, nanos%1e9)}
	}
	reply, planErr := web.PlanReply(c.response.Header(), c.request, entry)
	// A client takes an unsatisfiable range for the end of the version that it was reading.
	if planErr != nil && !errors.Is(planErr, web.ErrInvalidRange) {
		return web.Reply{}, planErr
	}
	// Such a request may continue, or be written over, an earlier reply.
	needsSingleVersion := !reply.IsValidated && (reply.IsPartial || reply.HasDateCondition || c.mayOverlayReplies())
	mayKnowOtherVersion := false
	if needsSingleVersion {
		var err error
		if mayKnowOtherVersion, err = c.mayHaveListedOtherVersion(entry, reply); err != nil {
			return web.Reply{}, err
		}
	}
	var hasSharedConflict bool
	var records errgroup.Group
	if c.key.isForProcess {
		records.Go(func() (err error) {
			mayContinue := !reply.IsValidated && (reply.IsPartial || reply.HasDateCondition)
			hasSharedConflict, err = c.versions.recordSharedVersion(c.key, c.bucket, *entry, mayContinue)
			return err
		})
	}
	hasOtherVersion, err := c.versions.recordVersions(c.key, c.bucket, *entry)
	if err := cmp.Or(err, records.Wait()); err != nil {
		return web.Reply{}, err
	}
	if hasSharedConflict {
		c.response.Header().Del("Content-Range")
		return web.Reply{}, newError(http.StatusPreconditionFailed, "PreconditionFailed",
			"%q has changed since another process read it with the keys of `fedstore s3 profile`; "+
				"give all processes of this job the keys of one `fedstore s3 credentials`, or send If-Match", entry.Path)
	}
	if needsSingleVersion && (hasOtherVersion || mayKnowOtherVersion || c.versions.mayLackRecords(c.key)) {
		c.response.Header().Del("Content-Range")
		return web.Reply{}, newError(http.StatusPreconditionFailed, "PreconditionFailed",
			"%q may have changed since these keys first read it; %s, or send If-Match", entry.Path, newKeysRemedy)
	}
	return reply, planErr
}

const newKeysRemedy = "run `fedstore s3 credentials` for new keys"

// mayHaveListedOtherVersion precedes the record of reply.
func (c *call) mayHaveListedOtherVersion(entry *client.Entry, reply web.Reply) (bool, error) {
	listed, err := c.versions.findListedVersion(c.key, c.bucket, *entry)
	if err != nil || listed != (versionHistory{}) || !reply.IsPartial || !c.versions.isListingLogFull(c.key) {
		return listed.hasOtherVersion, err
	}
	// The range may be planned from a size that was listed without a record.
	sent, err := c.versions.searchFiles(getDayPrefix(c.key), c.key, c.bucket, *entry)
	return !sent.isLatest, err
}
