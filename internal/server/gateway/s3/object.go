package s3

import (
	"cmp"
	"fmt"
	"net/http"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/server/gateway/web"
)

func (c *call) newNoSuchKeyError() error {
	return newError(http.StatusNotFound, "NoSuchKey", "%q is not a regular file in %q", c.target.Path, c.target.Name)
}

func (c *call) headObject() error {
	entry, err := c.user.FindFile(c.request.Context(), c.target)
	if entry == nil {
		return cmp.Or(err, c.newNoSuchKeyError())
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
	reply, err := c.planReply(&file.Entry)
	if err != nil {
		return err
	}
	return c.user.SendFile(ctx, c.response, file, reply)
}

// planReply records the version of every reply, because a client may resume a whole download with a
// range, or plan its ranges from the size in a HEAD reply.
func (c *call) planReply(entry *client.Entry) (web.Reply, error) {
	// rclone reads the exact mtime from this header.
	if nanos := entry.ModificationTime.UnixNano(); nanos >= 0 {
		c.response.Header()["x-amz-meta-mtime"] = []string{fmt.Sprintf("%d.%09d", nanos/1e9, nanos%1e9)}
	}
	reply, err := web.PlanReply(c.response.Header(), c.request, entry)
	if err != nil {
		return web.Reply{}, err
	}
	hasOtherVersion, err := c.versions.recordVersions(c.key, c.target.Name, *entry)
	if err != nil {
		return web.Reply{}, err
	}
	if hasOtherVersion && reply.IsPartial && !reply.IsValidated {
		return web.Reply{}, newError(http.StatusPreconditionFailed, "PreconditionFailed",
			"%q has changed since these keys first read it, so a range needs If-Match; download it in one request, or run `fedstore s3 credentials` for new keys", entry.Path)
	}
	return reply, nil
}
