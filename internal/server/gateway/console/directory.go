package console

import (
	"cmp"
	"context"
	"fmt"
	"net/url"
	"path"
	"strings"
	"sync"
	"time"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/errcode"
)

const (
	// pageEntryCount is the number of entries on one page.
	pageEntryCount = 200
	// maxTrailSize bounds the bytes with which a URL recalls the pages before it.
	maxTrailSize = 1024
)

type directoryView struct {
	Header nameHeader
	location
	Rows []entryRow
	// Order is "", "size" or "modified".
	Order                          string
	FirstURL, PreviousURL, NextURL string
	// Totals is nil if they are unknown. IsCounting is set if they were late.
	Totals             *client.Totals
	IsCounting         bool
	OfflineCollections []string
	// HasOutage is set while a copy that Totals counts may be unreadable.
	HasOutage bool
	// ListingNanos precedes the listing.
	ListingNanos int64
	// DeletedURL shows or hides the deleted files. It is empty if the viewer cannot do that.
	DeletedURL string

	// version is that of a project, which the other pages must have too.
	version client.ProjectVersion
}

// CanSelect reports whether the viewer may add the rows to a project, or remove them from this one.
func (v *directoryView) CanSelect() bool {
	if !v.Header.IsProject {
		return v.Header.IsOwner && !v.IncludesDeleted
	}
	// The owner of a collection can always withdraw its files.
	return len(v.Header.ownedCollections) > 0 || !v.Header.IsFrozen && (v.Header.IsOwner || v.Header.isManager && v.Tag == "")
}

// CanUpdate reports whether the viewer owns a collection of the project, and may pin its current files.
func (v *directoryView) CanUpdate() bool {
	return len(v.Header.ownedCollections) > 0 && !v.Header.IsFrozen && v.Tag == "" && (v.Header.IsOwner || v.Header.isManager)
}

// FormatVersion returns "" for a collection.
func (v *directoryView) FormatVersion() string { return formatProjectVersion(v.version) }

func formatProjectVersion(version client.ProjectVersion) string {
	if version.ProjectID == 0 {
		return ""
	}
	return fmt.Sprintf("%d.%d", version.ProjectID, version.ItemVersion)
}

func parseProjectVersion(query url.Values) (version client.ProjectVersion, _ error) {
	if text := query.Get("version"); text != "" {
		if _, err := fmt.Sscanf(text, "%d.%d\n", &version.ProjectID, &version.ItemVersion); err != nil {
			return version, errcode.New(errcode.Invalid, "version is %.40q, expected that of an earlier page", text)
		}
	}
	return version, nil
}

type entryRow struct {
	client.Entry
	// Label is the path beneath the listed directory. URL is empty for an entry that cannot be opened.
	Label, URL string
	// IsOld is set for the saved version of a changed or deleted file.
	IsOld, IsSelectable bool
}

func newEntryRow(directory location, entry client.Entry) entryRow {
	row := entryRow{Entry: entry, IsOld: directory.IncludesDeleted && entry.Superseded}
	if row.Label = strings.TrimPrefix(entry.Path, directory.Path+"/"); entry.Path == directory.Path {
		row.Label = path.Base(entry.Path)
	}
	switch file := directory.WithPath(entry.Path).WithDeleted(false); {
	case entry.Type == client.TypeDirectory:
		row.URL = directory.WithPath(entry.Path).GetURL("browse")
	case entry.Type != client.TypeFile || entry.IsUnreadable():
	case row.IsOld:
		row.URL = file.GetURL("download", "hash", entry.Hash)
	default:
		row.URL = file.GetURL("download")
	}
	return row
}

func showDirectory(ctx context.Context, e *exchange) (err error) {
	view, query := &directoryView{ListingNanos: time.Now().UnixNano()}, e.request.URL.Query()
	if view.location, err = parseLocation(e.request); err != nil {
		return err
	}
	if view.version, err = parseProjectVersion(query); err != nil {
		return err
	}
	detailContext, cancel := context.WithTimeout(ctx, detailTimeout)
	defer cancel()
	var details sync.WaitGroup
	details.Go(func() { view.OfflineCollections, _ = e.viewer.ListOfflineCollections(detailContext, view.Name) }) // The listing reports a failure.
	details.Go(func() { view.HasOutage = hasOutage(detailContext, e.viewer) })
	if view.Header, err = e.loadHeader(ctx, "browse"); err != nil {
		return err
	}
	if view.Header.IsUnpublished && view.Header.IsOwner && view.SnapshotID == 0 {
		view.IncludesDeleted = true // It has only durable copies.
	}
	if view.IncludesDeleted && view.Header.IsProject {
		return errcode.New(errcode.Invalid, "project %q has no deleted files; its tags have earlier versions", view.Name)
	}
	if view.Order = query.Get("sort"); view.Order == "" {
		err = view.readNamePage(ctx, e, query)
	} else {
		err = view.readSortedPage(ctx, e, query)
	}
	if err != nil {
		return err
	}
	if view.DeletedURL, err = view.findDeletedURL(ctx, e); err != nil {
		return err
	}
	for i := range view.Rows {
		view.Rows[i].IsSelectable = view.CanSelect()
	}
	details.Wait()
	return e.renderPage("directory", view.String(), view)
}

// findDeletedURL returns v.DeletedURL, which leads from a deleted directory to its nearest current ancestor.
func (v *directoryView) findDeletedURL(ctx context.Context, e *exchange) (string, error) {
	if !v.IsCurrent() || !v.Header.ReadsSnapshots || v.Header.IsUnpublished {
		return "", nil
	}
	linked := v.WithDeleted(!v.IncludesDeleted)
	for v.IncludesDeleted && linked.Path != "" {
		if err := linked.requireDirectory(ctx, e); errcode.Get(err) != errcode.NotFound {
			return linked.GetURL("browse"), err
		}
		linked.Path = linked.Path[:max(strings.LastIndexByte(linked.Path, '/'), 0)]
	}
	return linked.GetURL("browse"), nil
}

// readRows returns the rows after options.StartAfter: limit of them, and the further versions of the last one.
func (v *directoryView) readRows(
	ctx context.Context, e *exchange, options client.ListOptions, limit int,
) (rows []entryRow, hasMore bool, _ error) {
	for entry, err := range e.viewer.List(ctx, v.Target, options) {
		if err != nil {
			return nil, false, err
		}
		if entry.GetKey() <= options.StartAfter || entry.Path == v.Path && entry.Type == client.TypeDirectory {
			continue
		}
		if len(rows) >= limit && entry.GetKey() != rows[len(rows)-1].GetKey() {
			return rows, true, nil
		}
		rows = append(rows, newEntryRow(v.location, entry))
	}
	return rows, false, nil
}

func (v *directoryView) readNamePage(ctx context.Context, e *exchange, query url.Values) error {
	options := v.newListOptions()
	options.StartAfter, options.Version = query.Get("after"), &v.version
	options.IncludeLinkTexts()
	if start := query.Get("start"); start != "" {
		key, err := v.findJumpKey(ctx, e, start)
		if err != nil {
			return err
		}
		options.StartAfter = getPrecedingKey(key)
	}
	if options.StartAfter != "" {
		if err := v.requireDirectory(ctx, e); err != nil {
			return err
		}
	}
	rows, hasMore, err := v.readRows(ctx, e, options, pageEntryCount)
	if err != nil {
		return err
	}
	v.Rows = rows
	v.addTotals(ctx, e, options, detailTimeout)
	// The core lists only forwards, so the trail has the starts of the earlier pages, latest first. "/" is the first page.
	getURL := func(after string, trail []string) string {
		parameters, size := []string{"after", strings.TrimPrefix(after, "/"), "version", v.FormatVersion()}, 0
		for _, key := range trail {
			if size += len(key) + len("&trail="); size > maxTrailSize {
				break
			}
			parameters = append(parameters, "trail", key)
		}
		return v.GetURL("browse", parameters...)
	}
	trail := query["trail"]
	if options.StartAfter != "" {
		v.FirstURL = v.GetURL("browse")
	}
	if len(trail) > 0 {
		v.PreviousURL = getURL(trail[0], trail[1:])
	}
	if hasMore {
		v.NextURL = getURL(rows[len(rows)-1].GetKey(), append([]string{cmp.Or(options.StartAfter, "/")}, trail...))
	}
	return nil
}

// getPrecedingKey returns a key just before key, which is not empty. Only names with bytes that UTF-8 lacks lie between.
func getPrecedingKey(key string) string {
	return key[:len(key)-1] + string([]byte{max(key[len(key)-1], 2) - 1, 0xff, 0xff})
}
