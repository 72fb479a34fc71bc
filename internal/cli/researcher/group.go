package researcher

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/cli/command"
)

// memberRole is what the commands for groups call client.RoleReader.
const memberRole client.Role = "member"

func (c commands) addGroupCommands(root *cobra.Command) {
	command.GetGroup(root, "group", "Keep sets of users, which grant and revoke name as group:GROUP").AddCommand(
		c.newGroupCreateCommand(), c.newGroupDeleteCommand(), c.newGroupListCommand(), c.newGroupAddCommand(), c.newGroupRemoveCommand(),
		c.newCommand("show GROUP", "Show the members of one of your groups", cobra.ExactArgs(1),
			func(ctx context.Context, user *client.Client, arguments []string) error {
				return c.printGroup(ctx, user, arguments[0])
			}),
	)
}

func trimGroupName(name string) string { return strings.TrimPrefix(name, names.GroupPrefix) }

func (c commands) printGroup(ctx context.Context, user *client.Client, name string) error {
	group, err := user.GetGrants(ctx, names.JoinGroupName(name))
	if err != nil {
		return err
	}
	members, managers, expiries := []string{group.Owner}, []string{group.Owner}, map[string]string{}
	lines := []string{"group:  " + trimGroupName(name), "owner:  " + group.Owner}
	for _, member := range group.Grants {
		if members = append(members, member.User); member.Role == client.RoleManager {
			managers = append(managers, member.User)
		} else {
			member.Role = memberRole
		}
		if !member.Expiry.IsZero() {
			expiries[member.User] = command.FormatTime(member.Expiry)
		}
		lines = append(lines, "member: "+describeGrant(member))
	}
	if group.IsSuspended {
		lines = append(lines, "It gives no access until its owner runs 'fedstore restore confirm'.")
	}
	slices.Sort(members)
	slices.Sort(managers)
	return c.PrintResult(map[string]any{
		"name": trimGroupName(name), "owner": group.Owner, "members": members, "managers": managers, "expires": expiries, "suspended": group.IsSuspended,
	}, strings.Join(lines, "\n"))
}

func (c commands) newGroupCreateCommand() *cobra.Command {
	return c.newCommand("create GROUP", "Create a group, of which you are the owner and the first member", cobra.ExactArgs(1),
		func(ctx context.Context, user *client.Client, arguments []string) error {
			if err := user.CreateGroup(ctx, arguments[0]); err != nil {
				return err
			}
			return c.printGroup(ctx, user, arguments[0])
		})
}

func (c commands) newGroupDeleteCommand() *cobra.Command {
	return c.newCommand("delete GROUP", "Delete your group, and end every grant to it", cobra.ExactArgs(1),
		func(ctx context.Context, user *client.Client, arguments []string) error {
			if err := user.DeleteGroup(ctx, arguments[0]); err != nil {
				return err
			}
			name := trimGroupName(arguments[0])
			return c.PrintResult(map[string]any{"name": name, "members": []string{}}, "deleted group "+name)
		})
}

func (c commands) newGroupListCommand() *cobra.Command {
	return c.newCommand("list", "List the groups of which you are a member", cobra.NoArgs,
		func(ctx context.Context, user *client.Client, _ []string) error {
			groups, err := user.ListGroups(ctx)
			for i := 0; i < len(groups) && err == nil; i++ {
				name := trimGroupName(groups[i].Name)
				err = c.PrintResult(map[string]any{"name": name, "owner": groups[i].Owner}, fmt.Sprintf("%-24s  %s", name, groups[i].Owner))
			}
			return err
		})
}

// newMemberCommand returns a command that calls change for each user, also after a refusal, and then shows the group.
func (c commands) newMemberCommand(
	usage, summary string, change func(ctx context.Context, user *client.Client, group, member string) error,
) *cobra.Command {
	checkUsers := func(_ *cobra.Command, arguments []string) error {
		for _, member := range arguments[1:] {
			if _, _, err := principal.ParseAddress(member); err != nil {
				return err
			}
		}
		return names.ValidateOwnedName(names.JoinGroupName(arguments[0]))
	}
	return c.newCommand(usage, summary, cobra.MatchAll(cobra.MinimumNArgs(2), checkUsers),
		func(ctx context.Context, user *client.Client, arguments []string) error {
			var failures []error
			// A manager who removes themselves first could remove nobody else.
			members := slices.Clone(arguments[1:])
			if index := slices.Index(members, user.GetUser()); index >= 0 {
				members = append(slices.Delete(members, index, index+1), user.GetUser())
			}
			for _, member := range members {
				err := change(ctx, user, names.JoinGroupName(arguments[0]), member)
				if err != nil {
					failures = append(failures, fmt.Errorf("%s: %w", member, err))
				}
				if client.GetErrorKind(err) == client.KindUnavailable {
					return fmt.Errorf("%w; the users after it are unchanged", errors.Join(failures...))
				}
			}
			if len(failures) > 0 {
				return errors.Join(failures...)
			}
			if err := c.printGroup(ctx, user, arguments[0]); err == nil || !errcode.IsRefusal(err) {
				return err
			}
			// The user has left the group, or it is suspended.
			return c.PrintResult(map[string]any{"name": trimGroupName(arguments[0])}, "changed group "+trimGroupName(arguments[0]))
		})
}

func (c commands) newGroupAddCommand() *cobra.Command {
	var requested client.Grant
	add := c.newMemberCommand("add GROUP USER...", "Add users of any site, or change their role",
		func(ctx context.Context, user *client.Client, group, member string) error {
			if requested.User = member; requested.Role == memberRole {
				requested.Role = client.RoleReader
			}
			// The caller is a member already, or may not change the group.
			if member == user.GetUser() && requested == (client.Grant{User: member}) {
				_, err := user.GetGrants(ctx, group)
				return err
			}
			return user.AddGrant(ctx, group, requested)
		})
	add.PreRunE = func(*cobra.Command, []string) error {
		if !slices.Contains([]client.Role{"", memberRole, client.RoleReader, client.RoleManager}, requested.Role) {
			return errcode.New(errcode.Invalid, "role %q is neither %q nor %q", requested.Role, memberRole, client.RoleManager)
		}
		return nil
	}
	add.Flags().StringVar((*string)(&requested.Role), "role", "",
		"member, or manager, who also adds and removes members (default: as before, else member)")
	add.Flags().Var(grantExpiry{&requested}, "expires",
		"remove the users after a duration such as 30d, at a time, or never (default: as before, else never)")
	return add
}

func (c commands) newGroupRemoveCommand() *cobra.Command {
	return c.newMemberCommand("remove GROUP USER...", "Remove members; no new fetch through the group succeeds afterwards",
		func(ctx context.Context, user *client.Client, group, member string) error {
			return user.RevokeGrant(ctx, group, member)
		})
}

func (c commands) printOwnedNames(ctx context.Context, administrator *client.Client, owner string) error {
	owned, err := administrator.ListOwnedNames(ctx, owner)
	for i := 0; i < len(owned) && err == nil; i++ {
		name := owned[i]
		value, text := map[string]any{"name": name.Name, "type": name.Kind, "owner": owner}, fmt.Sprintf("%-10s  %-24s  %s", name.Kind, name.Name, owner)
		if name.TransferRequester != "" {
			value["transfer_requester"], value["requested_owner"] = name.TransferRequester, name.RequestedOwner
			text += fmt.Sprintf("  (%s requests its transfer to %s)", name.TransferRequester, name.RequestedOwner)
		}
		err = c.PrintResult(value, names.EscapeText(text))
	}
	return err
}
