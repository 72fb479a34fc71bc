package console

import (
	"context"
	"errors"
	"net/http"
	"path"
	"strings"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/server/gateway/web"
)

// errOriginalChanged is the cause when a project's archive meets another version, although the project is unchanged.
var errOriginalChanged = errors.New("an original differs from the project's version")

func openFile(ctx context.Context, e *exchange, file location) (*client.File, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	if hash := e.request.URL.Query().Get("hash"); hash != "" {
		return e.viewer.OpenSavedVersion(ctx, file.Target, hash)
	}
	return e.viewer.OpenFile(ctx, file.Target, client.OpenOptions{SnapshotID: file.SnapshotID})
}

func downloadFile(ctx context.Context, e *exchange) error {
	location, err := parseLocation(e.request)
	if err != nil {
		return err
	}
	file, err := openFile(ctx, e, location)
	if err != nil {
		return err
	}
	header := e.response.Header()
	reply, err := web.PlanReply(header, e.request, &file.Entry)
	if reply.IsPartial && !reply.IsValidated {
		header.Del("Content-Range")
		return errors.Join(web.ErrPreconditionFailed,
			errors.New("a range needs If-Range or If-Match with the file's ETag; download the whole file again"))
	}
	if err == nil && !file.HasCopy() {
		// Names are unique, so the first component is one of the name's collections only in a project.
		collection, _, _ := strings.Cut(file.Path, "/")
		err = e.viewer.VerifyOrigins(ctx, location.Name, location.Name, collection)
	}
	if err != nil {
		return err
	}
	header.Set("Content-Disposition", web.FormatDisposition(path.Base(file.Path)))
	if e.request.Method == http.MethodHead {
		reply.WriteHeader(e.response)
	} else if err = e.viewer.SendFile(ctx, e.response, file, reply); err != nil {
		header.Del("Content-Disposition")
	}
	return err
}

func downloadArchive(ctx context.Context, e *exchange) error {
	directory, err := parseLocation(e.request)
	if err != nil {
		return err
	}
	query := e.request.URL.Query()
	options := web.ArchiveOptions{TreeOptions: client.TreeOptions{SnapshotID: directory.SnapshotID}, OmitsUnreadable: query.Has("incomplete")}
	if options.Version, err = parseProjectVersion(query); err != nil {
		return err
	}
	if err := e.verifyMajority(ctx, directory.Name); err != nil {
		return err
	}
	err = e.viewer.SendArchive(e.response, e.request, directory.Target, options)
	if errcode.Get(err) == errcode.VersionChanged && options.Version.ProjectID != 0 {
		ctx, cancel := context.WithTimeout(ctx, readTimeout)
		defer cancel()
		if current, readErr := readProjectVersion(ctx, e, directory.WithPath("")); readErr == nil && current == options.Version {
			return errcode.New(errcode.VersionChanged, "%w: %w", errOriginalChanged, err)
		}
	}
	return err
}

// verifyMajority lets a long read of name fail within readTimeout at a site that is cut off. The read reports other failures.
func (e *exchange) verifyMajority(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	if err := e.viewer.CheckName(ctx, client.Target{Name: name}); client.GetErrorKind(err) == client.KindUnavailable {
		return err
	}
	return nil
}
