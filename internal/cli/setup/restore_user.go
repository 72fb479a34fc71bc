package setup

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/cli/command"
	"github.com/fedstore/fedstore/internal/network/profile"
)

const (
	// defaultSharedFileCount bounds the files that are listed for each project and tag without --all-files.
	defaultSharedFileCount = 100
	nothingSuspendedText   = "nothing awaits confirmation"
)

// suspendedNameRecord has the fields of a collection or those of a project.
type suspendedNameRecord struct {
	Name      string `json:"name"`
	Type      string `json:"type"`
	Suspended bool   `json:"suspended"`

	Grants []grantRecord      `json:"grants,omitzero"`
	Listed bool               `json:"listed,omitzero"`
	Guests client.GuestPolicy `json:"guests,omitzero"`

	Agent       string        `json:"agent,omitzero"`
	AgentError  string        `json:"agent_error,omitzero"`
	Root        string        `json:"root,omitzero"`
	Region      string        `json:"region,omitzero"`
	Unpublished bool          `json:"unpublished,omitzero"`
	Excludes    []string      `json:"excludes,omitzero"`
	PathRegions []pathRecord  `json:"path_regions,omitzero"`
	Shares      []shareRecord `json:"shares,omitzero"`
}

type grantRecord struct {
	User          string      `json:"user"`
	Role          client.Role `json:"role"`
	Expires       string      `json:"expires,omitzero"`
	WithSnapshots bool        `json:"with_snapshots,omitzero"`
	Tag           string      `json:"tag,omitzero"`
	Label         string      `json:"label,omitzero"`
}

type pathRecord struct {
	Path    string `json:"path"`
	PathHex string `json:"path_hex,omitzero"`
	Region  string `json:"region,omitzero"`
	Error   string `json:"error,omitzero"`
}

type shareRecord struct {
	Project   string       `json:"project"`
	Tag       string       `json:"tag,omitzero"`
	Files     []pathRecord `json:"files"`
	Truncated bool         `json:"truncated"`
}

func newPathRecord(path string) pathRecord {
	if utf8.ValidString(path) {
		return pathRecord{Path: path}
	}
	return pathRecord{Path: path, PathHex: hex.EncodeToString([]byte(path))}
}

func (r *restoreCommand) runForUser(ctx context.Context, caller *profile.Profile, selected []string) error {
	user := client.NewFromProfile(caller, client.Options{Timeout: r.Timeout, ConfirmRefusals: true})
	options, listNames := client.RestoreOptions{WithoutAgent: r.withoutAgent, KeepSharing: r.keepsSharing}, user.ListSuspendedNames
	if !r.listsAllFiles {
		options.MaxFileCount = defaultSharedFileCount
	}
	if r.confirms {
		listNames = user.ConfirmRestore
	}
	list, err := listNames(ctx, selected, options)
	if err == nil && len(list) == 0 && !r.JSON {
		return r.PrintResult(nil, nothingSuspendedText)
	}
	for _, name := range list {
		describe, state := describeSuspendedCollection, "suspended"
		if name.IsProject || name.IsGroup {
			describe = describeSuspendedProject
		}
		if r.confirms || name.AwaitsScan {
			state = "confirmed"
		}
		record, lines := describe(name)
		if name.AwaitsScan {
			record, lines = suspendedNameRecord{Type: record.Type, Grants: []grantRecord{}}, []string{"its readers wait for the agent's scan"}
		}
		record.Name, record.Suspended = name.Name, !r.confirms && !name.AwaitsScan
		var text strings.Builder
		text.WriteString(state + " " + record.Type + " " + name.Name)
		for _, line := range lines {
			text.WriteString("\n  " + names.EscapeText(line))
		}
		if printErr := r.PrintResult(record, text.String()); printErr != nil {
			return errors.Join(err, printErr)
		}
	}
	return err
}

// describeSuspendedProject also describes a group.
func describeSuspendedProject(name client.SuspendedName) (record suspendedNameRecord, lines []string) {
	record = suspendedNameRecord{Type: "project", Grants: []grantRecord{}, Listed: name.IsListed}
	if name.IsGroup {
		record.Type = "group"
	}
	if name.IsListed {
		lines = append(lines, "listed for every user")
	}
	return record, append(lines, record.addGrants(name.Grants)...)
}

// addGrants returns a line for each of grants.
func (r *suspendedNameRecord) addGrants(grants []client.Grant) (lines []string) {
	for _, grant := range grants {
		r.Grants = append(r.Grants, grantRecord{grant.User, grant.Role, command.FormatTime(grant.Expiry), grant.WithSnapshots, grant.Tag, grant.Label})
		line := "granted to " + grant.User + " as " + string(grant.Role)
		if grant.WithSnapshots {
			line += " with snapshots"
		}
		if grant.Tag != "" {
			line += fmt.Sprintf(" of tag %s, labelled %q,", grant.Tag, grant.Label)
		}
		if !grant.Expiry.IsZero() {
			line += " until " + command.FormatTime(grant.Expiry)
		}
		lines = append(lines, line)
	}
	return lines
}

func describeSuspendedCollection(name client.SuspendedName) (record suspendedNameRecord, lines []string) {
	record = suspendedNameRecord{
		Type: "collection", Agent: name.Agent, Root: name.Root, Region: name.Region, Unpublished: name.IsUnpublished,
		Excludes: append([]string{}, name.Excludes...), PathRegions: []pathRecord{}, Shares: []shareRecord{},
	}
	lines = []string{"root " + name.Root + " at agent " + name.Agent, "region " + name.Region}
	if name.IsUnpublished {
		lines[0] += " (unpublished)"
	}
	if name.AgentError != nil {
		record.AgentError, lines = name.AgentError.Error(), append(lines, "cannot be confirmed: "+name.AgentError.Error())
	}
	if record.Guests = name.Guests; name.Guests != "" {
		lines = append(lines, "guests are "+string(name.Guests))
	}
	lines = append(lines, record.addGrants(name.Grants)...)
	for _, pattern := range name.Excludes {
		lines = append(lines, "excludes "+pattern)
	}
	for _, rule := range name.PathRegions {
		path, line := newPathRecord(rule.Path), "region "+rule.Region+" for "+name.Name+":"+rule.Path
		if path.Region = rule.Region; rule.Refusal != nil {
			path.Error, line = rule.Refusal.Error(), line+", which is not saved until this is resolved: "+rule.Refusal.Error()
		}
		record.PathRegions, lines = append(record.PathRegions, path), append(lines, line)
	}
	for _, share := range name.Shares {
		shared := shareRecord{Project: share.Project, Tag: share.Tag, Truncated: share.IsTruncated}
		lines = append(lines, "shared through "+names.JoinTaggedName(share.Project, share.Tag)+":")
		for _, path := range share.Paths {
			shared.Files, lines = append(shared.Files, newPathRecord(path)), append(lines, "  "+path)
		}
		if record.Shares = append(record.Shares, shared); share.IsTruncated {
			lines = append(lines, "  (--all-files lists the others)")
		}
	}
	return record, lines
}
