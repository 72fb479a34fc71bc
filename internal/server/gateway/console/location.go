package console

import (
	"context"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// location is a path in one version of a collection or project. All but its name is in the query, where no browser
// normalizes it.
type location struct {
	client.Target
	SnapshotID uint64
	// IncludesDeleted adds the saved versions of changed and deleted files.
	IncludesDeleted bool
}

// parseLocation also reads the field "at", in which a form has the result of EncodeQuery. Browsers alter the line
// feeds and invalid UTF-8 of a plain field.
func parseLocation(request *http.Request) (parsed location, err error) {
	query := request.URL.Query()
	if query.Has("at") {
		if query, err = url.ParseQuery(query.Get("at")); err != nil {
			return parsed, errcode.New(errcode.Invalid, "parameter at: %w", err)
		}
	}
	cleanPath, err := names.CleanPath(query.Get("path"))
	if err != nil {
		return parsed, err
	}
	parsed.Target = client.Target{Name: request.PathValue("name"), Path: string(cleanPath), Tag: query.Get("tag")}
	if query.Has("snapshot") {
		if parsed.SnapshotID, err = strconv.ParseUint(query.Get("snapshot"), 10, 64); err != nil || parsed.SnapshotID == 0 {
			return parsed, errcode.New(errcode.Invalid, "snapshot is %.40q, expected a positive integer", query.Get("snapshot"))
		}
	}
	if parsed.IncludesDeleted = query.Has("deleted"); parsed.IncludesDeleted && !parsed.IsCurrent() {
		return parsed, errcode.New(errcode.Invalid, "a snapshot or tag has no deleted files")
	}
	return parsed, nil
}

// IsCurrent is false for a snapshot or tag.
func (l location) IsCurrent() bool { return l.SnapshotID == 0 && l.Tag == "" }

// WithPath returns another path in the same version.
func (l location) WithPath(path string) location {
	l.Path = path
	return l
}

// WithDeleted sets IncludesDeleted.
func (l location) WithDeleted(includesDeleted bool) location {
	l.IncludesDeleted = includesDeleted
	return l
}

// EncodeQuery takes the names and values of further parameters in turn, and omits empty values.
func (l location) EncodeQuery(parameters ...string) string {
	parameters = append([]string{"path", l.Path, "tag", l.Tag}, parameters...)
	if l.SnapshotID != 0 {
		parameters = append(parameters, "snapshot", strconv.FormatUint(l.SnapshotID, 10))
	}
	if l.IncludesDeleted {
		parameters = append(parameters, "deleted", "1")
	}
	var encoded []string
	for parameter := range slices.Chunk(parameters, 2) {
		if parameter[1] != "" {
			encoded = append(encoded, parameter[0]+"="+url.QueryEscape(parameter[1]))
		}
	}
	return strings.Join(encoded, "&")
}

// GetURL takes parameters as EncodeQuery does.
func (l location) GetURL(pageName string, parameters ...string) string {
	return strings.TrimSuffix(getPageURL(pageName, l.Name)+"?"+l.EncodeQuery(parameters...), "?")
}

func getPageURL(pageName, name string) string {
	return PathPrefix + "/" + pageName + "/" + url.PathEscape(name)
}

// ListAncestors returns a link to each directory from the top down to l.Path.
func (l location) ListAncestors() (ancestors []link) {
	ancestor := ""
	for component := range strings.FieldsFuncSeq(l.Path, func(r rune) bool { return r == '/' }) {
		ancestor = path.Join(ancestor, component)
		ancestors = append(ancestors, link{component, l.WithPath(ancestor).GetURL("browse")})
	}
	return ancestors
}

func (l location) newListOptions() client.ListOptions {
	return client.ListOptions{KeyOrder: true, Linearizable: true, SnapshotID: l.SnapshotID, Versions: l.IncludesDeleted}
}

// requireDirectory fails if l is absent, which a listing with StartAfter does not report.
func (l location) requireDirectory(ctx context.Context, e *exchange) error {
	for _, err := range e.viewer.List(ctx, l.Target, l.newListOptions()) {
		return err
	}
	return nil
}

// nameHeader heads the pages of a collection, project or group.
type nameHeader struct {
	Name, Owner string
	// Tab is the page that is shown.
	Tab                                   string
	IsProject, IsGroup, IsFrozen, IsOwner bool
	// IsHidden is set for a listed project on which the viewer has no grant.
	IsHidden      bool
	IsUnpublished bool
	// ReadsSnapshots and isManager only hide the links and forms that the core would refuse.
	ReadsSnapshots, isManager bool
	// The rest describes a project.
	Version, ItemVersion uint64
	HasSeveralOwners     bool
	// ownedCollections are those of the viewer.
	ownedCollections []string
}

// CanAudit reports whether the viewer may open Activity.
func (h nameHeader) CanAudit() bool { return h.IsOwner || h.isManager && (h.IsProject || h.IsGroup) }

// CanSave reports whether the viewer may start a job of the collection.
func (h nameHeader) CanSave() bool {
	return !h.IsProject && !h.IsUnpublished && (h.IsOwner || h.isManager)
}

// addGrants sets what the viewer, who is not the owner, may do because of grants.
func (h *nameHeader) addGrants(ctx context.Context, e *exchange, grants []client.Grant) (err error) {
	grants = slices.DeleteFunc(slices.Clone(grants), func(grant client.Grant) bool {
		return grant.Role != client.RoleManager && !grant.WithSnapshots || !grant.Expiry.IsZero() && grant.Expiry.Before(time.Now())
	})
	var groups []client.Group
	if slices.ContainsFunc(grants, func(grant client.Grant) bool { return names.IsGroup(grant.User) }) {
		groups, err = e.viewer.ListGroups(ctx)
	}
	for _, grant := range grants {
		if e.includesViewer(grant.User, groups) {
			h.ReadsSnapshots, h.isManager = !h.IsProject && !h.IsGroup, h.isManager || grant.Role == client.RoleManager
		}
	}
	return err
}

// loadHeader reads the nearest replica, so the page's other reads must authorize it.
func (e *exchange) loadHeader(ctx context.Context, tab string) (nameHeader, error) {
	header := nameHeader{Name: e.request.PathValue("name"), Tab: tab}
	if err := names.ValidateName(header.Name); err != nil {
		return header, err
	}
	info, err := pb.NewCatalogClient(e.viewer.Profile.Core).GetName(ctx, &pb.GetNameRequest{Name: header.Name})
	var grants []client.Grant
	if project := info.GetProject(); project != nil {
		header.Owner, header.IsProject, header.IsFrozen, header.ItemVersion = project.Owner, true, project.Frozen, project.ItemVersion
		header.Version = project.Version
		for _, grant := range project.Grants {
			if grant.Role == pb.GrantRole_GRANT_ROLE_MANAGER {
				grants = append(grants, client.Grant{User: grant.User, Role: client.RoleManager})
			}
		}
		for _, collection := range info.Collections {
			if collection.Owner == e.viewer.GetUser() {
				header.ownedCollections = append(header.ownedCollections, collection.Name)
			}
		}
		header.HasSeveralOwners = len(header.ownedCollections) < len(info.Collections)
	} else if collections := info.GetCollections(); len(collections) > 0 {
		header.Owner, header.IsUnpublished = collections[0].Owner, collections[0].Unpublished
	}
	if header.IsOwner = header.Owner == e.viewer.GetUser(); header.IsOwner || err != nil {
		header.ReadsSnapshots = !header.IsProject
		return header, err
	}
	if !header.IsProject {
		list, err := e.viewer.GetGrants(ctx, header.Name)
		if err != nil && e.hasVersion4() { // An earlier core lacks the call.
			return header, err
		}
		grants = list.Grants
	}
	err = header.addGrants(ctx, e, grants)
	return header, err
}
