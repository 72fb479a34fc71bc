package s3

import (
	"cmp"
	"fmt"
	"net/http"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/web"
)

func (c *call) newNoSuchKeyError() error {
	return newError(http.StatusNotFound, "NoSuchKey", "%q is not a regular file in %q", c.target.Path, c.target.Name)
}

func (c *call) headObject() error {
	entry, err := c.user.FindFile(c.request.Context(), c.target)
	if entry == nil {
		return cmp.Or(err, c.newNoSuchKeyError())
	}
	c.pins.announceVersion(c.getPinKey(entry), entry.Hash)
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
	if file.Type != client.TypeFile {
		return c.newNoSuchKeyError()
	}
	reply, err := c.planReply(&file.Entry)
	if err != nil {
		return err
	}
	hasValidator := c.request.Header.Get("If-Range") != "" || cmp.Or(c.request.Header.Get("If-Match"), "*") != "*"
	if reply.IsPartial && !hasValidator {
		endRead, isPinned := c.pins.beginRead(c.getPinKey(&file.Entry), file.Hash)
		if !isPinned {
			return fmt.Errorf("%w: it has changed since these credentials last saw it; start the download again", web.ErrPreconditionFailed)
		}
		defer endRead()
	} else if !reply.IsPartial {
		c.pins.announceVersion(c.getPinKey(&file.Entry), file.Hash)
	}
	return c.user.SendFile(ctx, c.response, file, reply)
}

func (c *call) planReply(entry *client.Entry) (web.Reply, error) {
	// rclone reads the exact mtime from this header.
	if nanos := entry.ModificationTime.UnixNano(); nanos >= 0 {
		c.response.Header()["x-amz-meta-mtime"] = []string{fmt.Sprintf("%d.%09d", nanos/1e9, nanos%1e9)}
	}
	return web.PlanReply(c.response.Header(), c.request, entry)
}

func (c *call) getPinKey(entry *client.Entry) string {
	return c.accessKeyID + "/" + c.target.Name + "/" + entry.Path
}
