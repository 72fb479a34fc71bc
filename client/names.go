package client

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"io"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/watchdog"
	"github.com/fedstore/fedstore/internal/format/checksums"
)

// Unpublish empties the index of a collection. Its originals and durable copies stay intact.
func (c *Client) Unpublish(ctx context.Context, collection string) error {
	return c.changeName(ctx, c.catalog.UnpublishCollection, &pb.ChangeNameRequest{Name: collection})
}

// Transfer makes newOwner, NAME@SITE, the owner of a collection, a project or group:NAME.
func (c *Client) Transfer(ctx context.Context, name, newOwner string) error {
	if err := validateText("user", newOwner); err != nil {
		return err
	}
	return c.changeName(ctx, c.catalog.TransferName, &pb.ChangeNameRequest{Name: name, NewOwner: newOwner})
}

func (c *Client) changeName(
	ctx context.Context, call func(context.Context, *pb.ChangeNameRequest, ...grpc.CallOption) (*pb.ChangeNameResponse, error), request *pb.ChangeNameRequest,
) error {
	if err := names.ValidateOwnedName(request.GetName()); err != nil {
		return err
	}
	request.RequestId = newRequestID()
	reply, err := callCore(ctx, c, call, request)
	if err != nil {
		return err
	}
	return c.positions.recordPositions(reply.GetPositions())
}

// WriteManifest writes one line for each regular file of project, in the format that
// `b3sum --check` reads in the output directory of a fetch. It returns the number of lines, and the
// BLAKE3 hash of the manifest in hexadecimal.
func (c *Client) WriteManifest(ctx context.Context, project string, output io.Writer) (fileCount uint64, manifestHash string, err error) {
	return c.WriteVersionManifest(ctx, project, output, ManifestOptions{})
}

// ManifestOptions configure WriteVersionManifest.
type ManifestOptions struct {
	// Tag is empty for the current version.
	Tag string
	// ReportWithdrawn, if set, is called with the path of each withdrawn file, which keeps its line.
	ReportWithdrawn func(path string)
}

// WriteVersionManifest is WriteManifest with options.
func (c *Client) WriteVersionManifest(
	ctx context.Context, project string, output io.Writer, options ManifestOptions,
) (fileCount uint64, manifestHash string, err error) {
	// Only a project has a tag, and a guest may read nothing else.
	if options.Tag == "" {
		if _, err := c.GetProject(ctx, project); err != nil {
			return 0, "", err
		}
	}
	manifest, target := checksums.NewWriter(output), Target{Name: project, Tag: options.Tag}
	for entry, err := range c.List(ctx, target, ListOptions{Recursive: true, Linearizable: true}) {
		if err != nil {
			return 0, "", err
		}
		if entry.Type != TypeFile {
			continue
		}
		if err := manifest.AddFile(entry.Path, entry.Hash); err != nil {
			return 0, "", err
		}
		if entry.Withdrawn && options.ReportWithdrawn != nil {
			options.ReportWithdrawn(entry.Path)
		}
	}
	fileCount, hash := manifest.GetSummary()
	return fileCount, hex.EncodeToString(hash), nil
}

// AuditRecord is one change of a name, or one authorized read through it.
type AuditRecord struct {
	Time time.Time
	// User is NAME@SITE, and empty for the expiry of a grant.
	User   string
	Action string
	// Name is the collection or project. A collection's records include those of its projects.
	Name string
	// Paths are files or subtrees. One change or read can have several records. OmittedPathCount is the
	// number of paths that an addition of federation version 1 has not stored with this record.
	Paths            []string
	OmittedPathCount uint64
	// TargetUser and Role describe a grant, revocation or transfer.
	TargetUser, Role string
	// Tag is the tag that was created, deleted, withdrawn from or read.
	Tag string
	// Expiry is that of a grant, or zero.
	Expiry time.Time
	// Site authorized the read.
	Site string
	// IsUnconfirmed is set if the core of Site stopped before it had stored whether it served or refused the read.
	// It is also set for a change that failed or timed out, and so may have had no effect, or a part of it.
	IsUnconfirmed bool
}

// ReadAudit passes the records of name since a time to visit, in time order. It returns the sites
// whose records are missing because they are unreachable. If a site has lost records, it also returns an error.
func (c *Client) ReadAudit(ctx context.Context, name string, since time.Time, visit func(AuditRecord) error) (unreachableSites []string, err error) {
	return c.ReadPathAudit(ctx, Target{Name: name}, since, visit)
}

// ReadPathAudit is ReadAudit for the records that concern a file or subtree. They name everyone who was
// authorized to read it, and have only the paths at, above or beneath it. It fails with ErrUnknownAuditPath for a path
// that nothing is known of.
func (c *Client) ReadPathAudit(
	ctx context.Context, target Target, since time.Time, visit func(AuditRecord) error,
) (unreachableSites []string, err error) {
	if names.IsGroup(target.Name) {
		target, err = Target{Name: target.Name}, names.ValidateOwnedName(target.Name)
	} else {
		err = target.validateFields()
	}
	if err != nil {
		return nil, err
	}
	name, hasVisited, hasPathRecord := target.Name, false, false
	var lossErr error
	open := func(ctx context.Context) (pb.Catalog_ReadAuditClient, error) {
		if hasVisited {
			return nil, errcode.New(errcode.Other, "the connection broke while the audit log of %q was read; the records so far are incomplete", name)
		}
		return c.catalog.ReadAudit(ctx,
			&pb.ReadAuditRequest{Name: name, Path: []byte(target.Path), SinceNs: toNanos(since)})
	}
	err = watchdog.ReadStream(ctx, c.options.Timeout, open, func(page *pb.AuditPage) error {
		if target.Path != "" && !page.GetIsFiltered() {
			return errcode.New(errcode.Unavailable,
				"the core runs a release that cannot audit a path; its site must upgrade")
		}
		hasVisited, unreachableSites = true, append(unreachableSites, page.GetUnreachableSites()...)
		for _, loss := range page.GetLosses() {
			lossErr = errors.Join(lossErr, errcode.FromFailure(loss))
		}
		for _, record := range page.GetRecords() {
			converted := AuditRecord{
				Time: fromNanos(record.GetTimeNs()), User: record.GetUser(), Action: record.GetAction(), OmittedPathCount: record.GetOmittedPathCount(),
				TargetUser: record.GetTargetUser(), Role: record.GetRole(), Site: record.GetSite(), Name: record.GetName(),
				Tag:    record.GetTag(),
				Expiry: fromNanos(record.GetExpiresNs()), IsUnconfirmed: record.GetIsUnconfirmed(),
			}
			for _, path := range record.GetPaths() {
				converted.Paths = append(converted.Paths, string(path))
			}
			// A read of a parent may have included a file that is gone.
			isRead := converted.Action == "fetch" || strings.HasPrefix(converted.Action, "read-")
			hasPathRecord = hasPathRecord || isRead || converted.OmittedPathCount > 0 || slices.ContainsFunc(converted.Paths, func(path string) bool {
				return strings.Contains("/"+path+"/", "/"+target.Path+"/")
			})
			if err := visit(converted); err != nil {
				return err
			}
		}
		return nil
	})
	if err = cmp.Or(err, lossErr); err == nil && target.Path != "" && !hasPathRecord && len(unreachableSites) == 0 {
		err = c.checkAuditPath(ctx, target)
	}
	return unreachableSites, err
}

// ErrUnknownAuditPath is the cause when no record names a path, and that is probably mistyped.
var ErrUnknownAuditPath = errors.New("no file and no record of the period has this path")

// checkAuditPath accepts any path in a collection of a project, since its managers may ask about what was never shared.
func (c *Client) checkAuditPath(ctx context.Context, target Target) error {
	info, err := c.getName(ctx, target.Name)
	if err != nil {
		return err
	}
	if collection, _, _ := strings.Cut(target.Path, "/"); info.Project == nil {
		for _, err = range c.List(ctx, target, ListOptions{Recursive: true, Versions: true, Linearizable: true}) {
			break
		}
		if errcode.Get(err) != errcode.NotFound {
			return err
		}
		if projects, err := c.ListServingProjects(ctx, target, ServingOptions{}); err != nil && !errcode.IsRefusal(err) || len(projects) > 0 {
			return err
		}
	} else if slices.ContainsFunc(info.Collections, func(other *pb.Collection) bool { return other.Name == collection }) {
		return nil
	}
	return errcode.New(errcode.NotFound, "%q: %w; give the whole path, as 'fedstore find %s:' prints it", target.Path, ErrUnknownAuditPath, target.Name)
}
