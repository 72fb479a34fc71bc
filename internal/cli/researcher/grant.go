package researcher

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/quantity"
	"github.com/fedstore/fedstore/internal/cli/command"
)

func describeGrant(grant client.Grant) string {
	details := []string{string(grant.Role)}
	if grant.WithSnapshots {
		details = append(details, "with snapshots")
	}
	if grant.Tag != "" {
		details = append(details, "tag "+grant.Tag)
	}
	if !grant.Expiry.IsZero() {
		details = append(details, "until "+grant.Expiry.UTC().Format(time.RFC3339))
	}
	return fmt.Sprintf("%s (%s)", grant.User, strings.Join(details, ", "))
}

func (c commands) printGrant(name string, grant client.Grant, text string) error {
	return c.PrintResult(struct {
		Name string `json:"name"`
		grantJSON
		WithSnapshots bool `json:"with_snapshots,omitempty"`
	}{name, grantJSON{User: grant.User, Role: grant.Role, Expires: command.FormatTime(grant.Expiry)}, grant.WithSnapshots}, names.EscapeText(text))
}

func (c commands) printGrants(ctx context.Context, user *client.Client, name string) error {
	list, err := user.GetGrants(ctx, name)
	for i := 0; i < len(list.Grants) && err == nil; i++ {
		err = c.printGrant(name, list.Grants[i], describeGrant(list.Grants[i]))
	}
	return err
}

// printSnapshotReaders names the grants that an unpublication or exclusion does not affect. That command has taken effect,
// so this ignores a failure, such as that of a core without grants on collections.
func (c commands) printSnapshotReaders(ctx context.Context, user *client.Client, collection string) {
	list, _ := user.GetGrants(ctx, collection)
	var grantees []string
	for _, grant := range list.Grants {
		if grant.WithSnapshots || grant.Role == client.RoleManager {
			grantees = append(grantees, grant.User)
		}
	}
	if len(grantees) > 0 {
		c.PrintMessage("The snapshots of %s stay readable by %s. End that with 'fedstore revoke %[1]s USER'.", collection, strings.Join(grantees, ", "))
	}
}

// grantExpiry is the value of --expires.
type grantExpiry struct{ grant *client.Grant }

func (e grantExpiry) Set(text string) error {
	e.grant.Expiry, e.grant.RemovesExpiry = time.Time{}, text == "never"
	if e.grant.RemovesExpiry {
		return nil
	}
	lifetime, durationErr := quantity.ParseDuration(text)
	if durationErr == nil {
		return (*command.Time)(&e.grant.Expiry).SetTime(time.Now().Add(lifetime))
	}
	if timeErr := (*command.Time)(&e.grant.Expiry).Set(text); timeErr != nil {
		return fmt.Errorf("it is not \"never\"; as a duration: %w; as a time: %w", durationErr, timeErr)
	}
	return nil
}

func (e grantExpiry) String() string { return command.FormatTime(e.grant.Expiry) }

func (grantExpiry) Type() string { return "duration" }

func (c commands) newGrantCommand() *cobra.Command {
	var requested client.Grant
	var isListing bool
	checkArguments := func(subcommand *cobra.Command, arguments []string) error {
		if isListing {
			return cobra.ExactArgs(1)(subcommand, arguments)
		}
		requested.RemovesSnapshots = subcommand.Flags().Changed("with-snapshots") && !requested.WithSnapshots
		return cobra.ExactArgs(2)(subcommand, arguments)
	}
	subcommand := c.newCommand("grant NAME USER", "Give NAME@SITE or group:GROUP access to a project or collection", checkArguments,
		func(ctx context.Context, user *client.Client, arguments []string) error {
			if isListing {
				return c.printGrants(ctx, user, arguments[0])
			}
			requested.User = arguments[1]
			grant, err := user.SetGrant(ctx, arguments[0], requested)
			if err != nil {
				return err
			}
			return c.printGrant(arguments[0], grant, arguments[0]+": granted to "+describeGrant(grant))
		})
	subcommand.Flags().BoolVar(&isListing, "list", false, "show the grants of NAME; it takes no USER")
	subcommand.Flags().BoolVar(&requested.WithSnapshots, "with-snapshots", false,
		"let a collection's reader also read its earlier versions (default: as before, else only its current files)")
	subcommand.Flags().StringVar((*string)(&requested.Role), "role", "",
		"reader, or manager, who also revokes, and grants a project or protects a collection (default: as before, else reader)")
	subcommand.Flags().Var(grantExpiry{&requested}, "expires",
		"revoke the grant after a duration such as 30d, at a time, or never (default: as before, else never)")
	subcommand.Flags().BoolVar(&requested.ConfirmsRestoredFiles, "confirm-restored-files", false,
		"share the project although a restore by release 6960906 may have undone removals from it")
	return subcommand
}

// namesakeLookupTimeout bounds the delay that the hint after a revocation adds.
const namesakeLookupTimeout = 2 * time.Second

// printNamesakes names the users with the name of address at other sites who have a grant on project.
func (c commands) printNamesakes(ctx context.Context, user *client.Client, project, address string) {
	ctx, cancel := context.WithTimeout(ctx, namesakeLookupTimeout)
	defer cancel()
	current, _ := user.GetProject(ctx, project) // The revocation holds without the hint.
	for _, grant := range current.FindNamesakes(address) {
		c.PrintMessage("%s still has a grant on %s", describeGrant(grant), project)
	}
}

func (c commands) newRevokeCommand() *cobra.Command {
	return c.newCommand("revoke NAME USER", "End the access of a user or of group:GROUP; no new fetch succeeds afterwards", cobra.ExactArgs(2),
		func(ctx context.Context, user *client.Client, arguments []string) error {
			err := user.RevokeGrant(ctx, arguments[0], arguments[1])
			if err == nil || client.GetErrorKind(err) == client.KindNotFound {
				c.printNamesakes(ctx, user, arguments[0], arguments[1])
			}
			if err != nil {
				return err
			}
			return c.PrintResult(map[string]any{"name": arguments[0], "user": arguments[1]}, names.EscapeText(arguments[0]+": revoked from "+arguments[1]))
		})
}

func (c commands) newTransferCommand() *cobra.Command {
	return c.newCommand("transfer NAME USER", "Change the owner of a collection, a project or group:GROUP", cobra.ExactArgs(2),
		func(ctx context.Context, user *client.Client, arguments []string) error {
			if err := user.Transfer(ctx, arguments[0], arguments[1]); err != nil {
				return err
			}
			return c.PrintResult(map[string]any{"name": arguments[0], "owner": arguments[1]}, names.EscapeText(arguments[0]+": now owned by "+arguments[1]))
		})
}

type auditJSON struct {
	Time   string   `json:"time"`
	User   string   `json:"user"`
	Action string   `json:"action"`
	Name   string   `json:"name"`
	Paths  []string `json:"paths"`
	// PathsHex parallels Paths, and is present if one of them is not valid UTF-8.
	PathsHex         []string `json:"paths_hex,omitempty"`
	OmittedPathCount uint64   `json:"omitted_path_count,omitempty"`
	TargetUser       string   `json:"target_user,omitempty"`
	Tag              string   `json:"tag,omitempty"`
	Role             string   `json:"role,omitempty"`
	Expires          string   `json:"expires,omitempty"`
	Site             string   `json:"site,omitempty"`
	IsUnconfirmed    bool     `json:"unconfirmed,omitempty"`
}

// auditPrinter prints audit records. Every node that serves a part of a read records it, so the text
// form omits a line that it has already printed for the same second.
type auditPrinter struct {
	commands
	name         string
	second       int64
	printedLines map[string]bool
}

func (p *auditPrinter) printRecord(record client.AuditRecord) error {
	value := auditJSON{
		Time: command.FormatTime(record.Time), User: record.User, Action: record.Action, Paths: append([]string{}, record.Paths...),
		OmittedPathCount: record.OmittedPathCount, TargetUser: record.TargetUser, Role: record.Role, Site: record.Site, Name: record.Name,
		Tag:     record.Tag,
		Expires: command.FormatTime(record.Expiry), IsUnconfirmed: record.IsUnconfirmed,
	}
	if slices.ContainsFunc(record.Paths, func(path string) bool { return command.GetPathHex(path) != "" }) {
		for _, path := range record.Paths {
			value.PathsHex = append(value.PathsHex, fmt.Sprintf("%x", path))
		}
	}
	subject := strings.TrimSpace(record.TargetUser + " " + record.Role)
	if !record.Expiry.IsZero() {
		subject += " until " + record.Expiry.UTC().Format(time.RFC3339)
	}
	if len(record.Paths) > 0 {
		subject = strconv.Quote(record.Paths[0])
		if otherCount := uint64(len(record.Paths)-1) + record.OmittedPathCount; otherCount > 0 {
			subject += " and " + formatCount(otherCount, "other path")
		}
	}
	if record.Tag != "" {
		subject = strings.TrimSpace(subject + " (tag " + record.Tag + ")")
	}
	if record.Name != p.name {
		subject = strings.TrimSpace(subject + " in project " + record.Name)
	}
	if record.IsUnconfirmed {
		subject += " (unconfirmed: it may have been refused, or have failed)"
	}
	text := fmt.Sprintf("%s  %-20s  %-14s  %s", record.Time.UTC().Format(time.RFC3339), cmp.Or(record.User, "-"), record.Action, subject)
	if p.printedLines == nil || record.Time.Unix() != p.second {
		p.second, p.printedLines = record.Time.Unix(), map[string]bool{}
	}
	if !p.JSON && strings.HasPrefix(record.Action, "read-") && p.printedLines[text] {
		return nil
	}
	p.printedLines[text] = true
	return p.PrintResult(value, names.EscapeText(strings.TrimSpace(text)))
}

// parseAuditTarget takes group:NAME for a group, unless the user has a collection or project with the name "group".
func parseAuditTarget(ctx context.Context, user *client.Client, argument string, isGroup bool) (client.Target, error) {
	if isGroup {
		return client.Target{Name: names.JoinGroupName(argument)}, nil
	}
	name, path, _ := strings.Cut(argument, ":")
	target, parseErr := client.ParseTarget(name + ":" + path)
	if !names.IsGroup(argument) || names.ValidateOwnedName(argument) != nil {
		return target, parseErr
	}
	// A refusal is confirmed by a majority, so a name that was just created counts.
	_, _, err := user.Stat(ctx, client.Target{Name: name})
	if errcode.IsRefusal(err) {
		return client.Target{Name: argument}, nil
	} else if err != nil {
		return target, err
	}
	groups, err := user.ListGroups(ctx)
	if slices.ContainsFunc(groups, func(group client.Group) bool { return group.Name == argument }) {
		return target, errcode.New(errcode.Invalid, "%q is both a group and a path in %q: use '%s/' for the path, or --group for the group",
			argument, name, argument)
	}
	return target, cmp.Or(parseErr, err)
}

func (c commands) newAuditCommand() *cobra.Command {
	var since time.Time
	var isGroup bool
	audit := c.newCommand("audit NAME[:PATH]",
		"Show grants, revocations, authorized reads and changes of durable copies", cobra.ExactArgs(1),
		func(ctx context.Context, user *client.Client, arguments []string) error {
			target, err := parseAuditTarget(ctx, user, arguments[0], isGroup)
			if err != nil {
				return err
			}
			unreachableSites, err := user.ReadPathAudit(ctx, target, since,
				(&auditPrinter{commands: c, name: target.Name}).printRecord)
			if err == nil && len(unreachableSites) > 0 {
				return errcode.New(errcode.Unavailable, "the reads authorized at these unreachable sites are missing: %s", strings.Join(unreachableSites, ", "))
			}
			return err
		})
	audit.Flags().Var((*command.Time)(&since), "since", "omit records before this time")
	audit.Flags().BoolVar(&isGroup, "group", false, "take group:NAME for a group, although it is also a path")
	return audit
}
