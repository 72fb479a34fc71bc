package researcher

import (
	"bufio"
	"context"
	"encoding/hex"
	"fmt"
	"path"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/bmatcuk/doublestar/v4"
	"github.com/spf13/cobra"
	"golang.org/x/text/unicode/norm"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/cli/command"
	"github.com/fedstore/fedstore/internal/format/content"
)

// entryJSON is one line of a listing.
type entryJSON struct {
	Path        string           `json:"path"`
	PathHex     string           `json:"path_hex,omitempty"`
	Type        client.EntryType `json:"type"`
	Size        uint64           `json:"size"`
	Hash        string           `json:"hash"`
	Durable     bool             `json:"durable"`
	CopyLost    bool             `json:"copy_lost,omitempty"`
	CopyOffline bool             `json:"copy_offline,omitempty"`
	Missing     bool             `json:"missing,omitempty"`
	Unstable    bool             `json:"unstable,omitempty"`
	Unverified  bool             `json:"unverified,omitempty"`
	Withdrawn   bool             `json:"withdrawn,omitempty"`
	State       string           `json:"state"`
	Mode        string           `json:"mode,omitempty"`
	Mtime       string           `json:"mtime,omitempty"`
	Region      string           `json:"region,omitempty"`
	ProtectedAt string           `json:"protected_at,omitempty"`
	RetainUntil string           `json:"retain_until,omitempty"`
	DeleteAfter string           `json:"delete_after,omitempty"`
	StalenessMs *int64           `json:"staleness_ms,omitempty"`

	Archived        bool `json:"archived,omitempty"`
	OriginalDeleted bool `json:"original_deleted,omitempty"`
	*totalsJSON
}

func toEntryJSON(entry client.Entry) entryJSON {
	converted := entryJSON{
		Path: entry.Path, PathHex: command.GetPathHex(entry.Path), Type: entry.Type, Size: entry.Size, Hash: entry.Hash,
		Durable: entry.Durable, State: "current", Mtime: command.FormatTime(entry.ModificationTime), Region: entry.Region,
		CopyLost: entry.CopyLost, CopyOffline: entry.CopyOffline, Missing: entry.Missing, Unstable: entry.Unstable, Withdrawn: entry.Withdrawn,
		Unverified: entry.Unverified, Archived: entry.Archived, OriginalDeleted: entry.ArchiveOnly, totalsJSON: toTotalsJSON(entry.Totals),
		ProtectedAt: command.FormatTime(entry.ProtectTime), RetainUntil: command.FormatTime(entry.RetainUntil), DeleteAfter: command.FormatTime(entry.DeleteAfter),
	}
	if entry.Superseded {
		converted.State = "superseded"
	}
	if converted.Mtime != "" {
		converted.Mode = fmt.Sprintf("%04o", uint32(entry.Mode))
	}
	return converted
}

func getListedPath(entry client.Entry) string {
	if entry.Type == client.TypeDirectory {
		return entry.Path + "/"
	}
	return entry.Path
}

func formatPath(entry client.Entry) string { return command.QuotePath(getListedPath(entry)) }

func formatLongEntry(entry client.Entry) string {
	mode, modificationTime, flags := "         ", "", []byte("--")
	if !entry.ModificationTime.IsZero() {
		mode, modificationTime = entry.Mode.String()[1:], entry.ModificationTime.Format("2006-01-02 15:04")
	}
	if entry.CopyLost {
		flags[0] = 'L'
	} else if entry.Durable && entry.CopyOffline {
		flags[0] = 'U'
	} else if entry.Unstable {
		flags[0] = 'T'
	} else if entry.Durable {
		flags[0] = 'D'
	} else if entry.Totals != nil && entry.Totals.DurableFileCount > 0 {
		flags[0] = 'P'
	} else if entry.Missing {
		flags[0] = 'M'
	} else if entry.Withdrawn {
		flags[0] = 'W'
	}
	if entry.Superseded && entry.Archived {
		flags[1] = 'R'
	} else if entry.Superseded {
		flags[1] = 'S'
	} else if entry.Archived {
		flags[1] = 'A'
	}
	typeLetter := map[client.EntryType]string{client.TypeFile: "-", client.TypeDirectory: "d", client.TypeSymlink: "l"}[entry.Type]
	return fmt.Sprintf("%s%s %s %13d %16s %-12.12s %s", typeLetter, mode, flags, entry.Size, modificationTime, entry.Hash, formatPath(entry))
}

// listing selects and formats the entries of ls and find.
type listing struct {
	options client.ListOptions
	isLong  bool
	// isNullSeparated prints literal paths instead of lines.
	isNullSeparated bool
	// matches is nil to select every entry.
	matches func(client.Entry) bool
}

func (l *listing) addNullFlag(subcommand *cobra.Command) *cobra.Command {
	subcommand.Flags().BoolVarP(&l.isNullSeparated, "null", "0", false, "print literal paths, each followed by NUL")
	subcommand.MarkFlagsMutuallyExclusive("null", "long")
	return subcommand
}

func (c commands) printListing(ctx context.Context, user *client.Client, target client.Target, selected listing) error {
	output, buffered := bufio.NewWriterSize(c.Stdout, 64<<10), *c.Environment
	buffered.Stdout = output
	for entry, err := range user.List(ctx, target, selected.options) {
		switch {
		case err != nil || selected.matches != nil && !selected.matches(entry):
		case c.JSON:
			err = buffered.PrintJSON(toEntryJSON(entry))
		case selected.isNullSeparated:
			_, err = output.WriteString(command.TerminatePath(getListedPath(entry)))
		case selected.isLong:
			_, err = fmt.Fprintln(output, formatLongEntry(entry))
		default:
			_, err = fmt.Fprintln(output, formatPath(entry))
		}
		if err != nil {
			_ = output.Flush() // The first error is the one to report.
			return err
		}
	}
	return output.Flush()
}

func (c commands) newListCommand() *cobra.Command {
	var selected listing
	var tag string
	var owner string
	list := c.newCommand("ls [NAME:PATH]", "List files, or your collections and projects", cobra.MaximumNArgs(1),
		func(ctx context.Context, user *client.Client, arguments []string) error {
			if owner != "" && (len(arguments) > 0 || tag != "") {
				return errcode.New(errcode.Invalid, "--owner lists names, and takes neither NAME:PATH nor --tag")
			} else if owner != "" {
				return c.printOwnedNames(ctx, user, owner)
			}
			if len(arguments) == 0 && tag != "" {
				return errcode.New(errcode.Invalid, "--tag needs a PROJECT:PATH to list")
			}
			if len(arguments) == 0 {
				return c.printNames(ctx, user)
			}
			target, err := client.ParseTarget(arguments[0])
			if err != nil {
				return err
			}
			target.Tag = tag
			// Versions of one path differ only in the long columns.
			selected.isLong = selected.isLong || selected.options.Versions
			selected.options.Totals = selected.isLong || c.JSON
			return c.printListing(ctx, user, target, selected)
		})
	list.Flags().StringVar(&owner, "owner", "", "for an administrator: list the collections, projects and groups of this user of your site")
	list.Flags().BoolVarP(&selected.options.Recursive, "recursive", "r", false, "list the whole subtree")
	list.Flags().BoolVarP(&selected.isLong, "long", "l", false, "show mode, D (durable), P (partly durable), T (unstable copy), U (copy unreadable now), L (copy lost), M (missing), W (withdrawn), S (superseded), A (archived), R (archived, but replaced or unlisted), size, mtime and hash")
	list.Flags().BoolVar(&selected.options.Versions, "versions", false, "include durable copies of changed and deleted files")
	addSnapshotFlags(list, &selected.options.At, &selected.options.SnapshotID)
	return addTagFlag(selected.addNullFlag(list), &tag)
}

func (c commands) printNames(ctx context.Context, user *client.Client) error {
	collections, projects, err := user.ListNames(ctx)
	printName := func(kind, name, owner string, value map[string]any) {
		value["name"], value["type"], value["owner"] = name, kind, owner
		if err == nil {
			text := fmt.Sprintf("%-10s  %-24s  %s", kind, name, owner)
			for _, property := range []string{"unpublished", "frozen"} {
				if value[property] == true {
					text += "  (" + property + ")"
				}
			}
			err = c.PrintResult(value, names.EscapeText(text))
		}
	}
	for _, collection := range collections {
		printName("collection", collection.Name, collection.Owner, map[string]any{"root": collection.Root, "region": collection.Region, "unpublished": collection.Unpublished})
	}
	for _, project := range projects {
		printName("project", project.Name, project.Owner, map[string]any{"frozen": project.Frozen})
	}
	if err == nil && len(collections)+len(projects) == 0 {
		c.PrintMessage("You have access to no collection or project; fedstore search '' shows the federation's listed projects")
	}
	return err
}

func (c commands) newStatCommand() *cobra.Command {
	return c.newTargetCommand("stat NAME:PATH", "Look up one file or directory", 1,
		func(ctx context.Context, user *client.Client, target client.Target, _ []string) error {
			entry, staleness, err := user.Stat(ctx, target)
			if err != nil {
				return err
			}
			if entry.HasEntries {
				if err := addTotals(ctx, user, target, &entry); err != nil {
					return err
				}
			}
			value := toEntryJSON(entry)
			value.StalenessMs = new(staleness.Milliseconds())
			result, durability := any(value), formatDurability(value)
			if entry.HasEntries && entry.Totals == nil { // A core of release 6960906 does not tell.
				result, durability = struct {
					entryJSON
					Durable *bool `json:"durable,omitempty"`
				}{entryJSON: value}, ""
			}
			var lines []string
			for _, field := range [][2]string{
				{"path", value.Path}, {"type", string(value.Type)}, {"size", fmt.Sprint(value.Size)}, {"hash", value.Hash},
				{"mode", value.Mode}, {"mtime", value.Mtime}, {"state", value.State}, {"durable", durability},
				{"region", value.Region}, {"protected at", value.ProtectedAt}, {"retain until", value.RetainUntil}, {"delete after", value.DeleteAfter},
			} {
				if field[1] != "" {
					lines = append(lines, fmt.Sprintf("%-13s %s", field[0]+":", names.EscapeText(field[1])))
				}
			}
			return c.PrintResult(result, strings.Join(lines, "\n"))
		})
}

// filter holds the conditions of find. A zero field matches every entry.
type filter struct {
	namePattern, hash string
	minSize           command.ByteSize
	newerThan         command.FileTime
	isUnprotected     bool
}

func (f *filter) validateConditions() error {
	if !doublestar.ValidatePattern(f.namePattern) {
		return errcode.New(errcode.Invalid, "--name %q is not a valid pattern", f.namePattern)
	}
	if decoded, err := hex.DecodeString(f.hash); f.hash != "" && (err != nil || len(decoded) != content.HashSize) {
		return errcode.New(errcode.Invalid, "--hash %q is not %d hexadecimal digits", f.hash, 2*content.HashSize)
	}
	return nil
}

// firstByteRune begins the 256 private-use code points that stand for bytes.
const firstByteRune = 0x10ff00

// mapInvalidBytes gives each byte that is not valid UTF-8 its own rune, because doublestar decodes all to U+FFFD.
func mapInvalidBytes(text string) string {
	mapped := make([]byte, 0, len(text))
	for len(text) > 0 {
		character, size := utf8.DecodeRuneInString(text)
		if character == utf8.RuneError && size == 1 || character >= firstByteRune {
			character, size = firstByteRune+rune(text[0]), 1
		}
		mapped, text = utf8.AppendRune(mapped, character), text[size:]
	}
	return string(mapped)
}

func (f *filter) matchesEntry(entry client.Entry) bool {
	if f.isUnprotected && entry.Durable {
		return false
	}
	if f.namePattern != "" {
		subject := entry.Path
		if !strings.Contains(f.namePattern, "/") {
			subject = path.Base(subject)
		}
		if !matchesPattern(f.namePattern, subject) {
			// macOS decomposes the accented letters that a keyboard composes.
			composedPattern, composed := norm.NFC.String(f.namePattern), norm.NFC.String(subject)
			if composedPattern == f.namePattern && composed == subject || !matchesPattern(composedPattern, composed) {
				return false
			}
		}
	}
	newerThan := time.Time(f.newerThan.Time)
	return entry.Size >= uint64(f.minSize) && (f.hash == "" || strings.EqualFold(f.hash, entry.Hash)) &&
		(newerThan.IsZero() || entry.ModificationTime.After(newerThan))
}

func matchesPattern(pattern, subject string) bool {
	return subject == pattern || doublestar.MatchUnvalidated(mapInvalidBytes(pattern), mapInvalidBytes(subject))
}

func (c commands) newFindCommand() *cobra.Command {
	conditions := &filter{}
	selected := listing{options: client.ListOptions{Recursive: true}, matches: conditions.matchesEntry}
	find := c.newTargetCommand("find NAME:[PATH]", "List the files that meet all conditions", 1,
		func(ctx context.Context, user *client.Client, target client.Target, _ []string) error {
			if err := conditions.validateConditions(); err != nil {
				return err
			}
			selected.options.Prefilter = client.Prefilter{
				PathText: client.FindLiteralText(conditions.namePattern), Hash: conditions.hash, MinSize: uint64(conditions.minSize),
				NewerThan: time.Time(conditions.newerThan.Time), Unprotected: conditions.isUnprotected,
			}
			return c.printListing(ctx, user, target, selected)
		})
	flags := find.Flags()
	find.Args = cobra.MatchAll(find.Args, func(*cobra.Command, []string) error {
		for _, name := range []string{"name", "hash"} {
			// An unset shell variable must not select every file.
			if flag := flags.Lookup(name); flag.Changed && flag.Value.String() == "" {
				return errcode.New(errcode.Invalid, "--%s is empty; omit it to match every file", name)
			}
		}
		return nil
	})
	flags.StringVar(&conditions.namePattern, "name", "", "`GLOB` for the file name, or for the whole path if it has a slash")
	flags.BoolVar(&conditions.isUnprotected, "unprotected", false, "without a durable copy")
	flags.Var(&conditions.minSize, "min-size", "least size, such as 4096 or 1GiB")
	flags.Var(&conditions.newerThan, "newer", "modified after this date")
	flags.StringVar(&conditions.hash, "hash", "", "BLAKE3 hash of the content")
	flags.BoolVarP(&selected.isLong, "long", "l", false, "show the columns of ls -l")
	flags.BoolVar(&selected.options.Versions, "versions", false, "include durable copies of changed and deleted files")
	addSnapshotFlags(find, &selected.options.At, &selected.options.SnapshotID)
	return selected.addNullFlag(find)
}

func formatDurability(value entryJSON) string {
	if value.Withdrawn {
		return "false: it has been withdrawn"
	}
	if value.totalsJSON != nil {
		return fmt.Sprintf("%t: %d of %s", value.Durable, value.DurableFileCount, formatCount(value.FileCount, "file"))
	}
	if value.CopyLost {
		return "false: its copy is lost"
	}
	if value.Unstable {
		return "false: its copy is unstable"
	}
	if value.Unverified {
		return "false: the protect of its copy has not finished"
	}
	if value.Durable && value.CopyOffline {
		return "true, but unreadable until more of its sites or stores return"
	}
	if value.Durable && value.Archived {
		return "true, and archived"
	}
	return fmt.Sprint(value.Durable)
}
