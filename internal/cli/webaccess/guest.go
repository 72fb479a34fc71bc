package webaccess

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/cli/command"
)

func addGuestCommands(root *cobra.Command, environment *command.Environment) {
	command.GetGroup(root, "guest", "Let someone without an account read one tag").AddCommand(
		newGuestCreateCommand(environment), newGuestListCommand(environment), newGuestRevokeCommand(environment),
		newGuestPolicyCommand(environment, "allow", "Allow all guests to read your collection or, as an administrator, at your site", client.GuestsAllowed),
		newGuestPolicyCommand(environment, "forbid", "Refuse every guest the files of your collection or, as an administrator, of your site", client.GuestsForbidden),
	)
}

// newClientCommand returns a command that runs body with the profile's client.
func newClientCommand(
	environment *command.Environment, usage, summary string, checkArguments cobra.PositionalArgs,
	body func(ctx context.Context, user *client.Client, arguments []string) error,
) *cobra.Command {
	return &cobra.Command{Use: usage, Short: summary, Args: checkArguments, RunE: func(subcommand *cobra.Command, arguments []string) error {
		opened, err := environment.OpenProfile()
		if err != nil {
			return err
		}
		defer opened.Close()
		return body(subcommand.Context(), client.NewFromProfile(opened, client.Options{Timeout: environment.Timeout}), arguments)
	}}
}

func getGuestID(guest string) string { return strings.TrimPrefix(guest, names.GuestPrefix) }

func newGuestCreateCommand(environment *command.Environment) *cobra.Command {
	var options client.GuestOptions
	var lifetime time.Duration
	create := newClientCommand(environment, "create PROJECT", "Print a secret URL with which anyone reads one tag", cobra.ExactArgs(1),
		func(ctx context.Context, user *client.Client, arguments []string) error {
			if options.Tag == "" || lifetime <= 0 {
				return errcode.New(errcode.Invalid, "a guest reads one version for a limited time: pass --tag, and --expires with a duration such as 90d")
			}
			// The secret is shown once, so nothing that can fail follows its creation.
			endpoint, err := callGateway(ctx, environment, new(""), func(ctx context.Context, gateway pb.WebAccessClient) (*pb.WebEndpoint, error) {
				return gateway.GetWebEndpoint(ctx, &pb.Empty{})
			})
			if errcode.IsUnimplemented(err) {
				return errcode.New(errcode.Unavailable, "your site's gateway runs a release without guests, which need federation version %d", version.V4)
			} else if err != nil {
				return err
			}
			certificatePath, err := saveCertificate(environment, endpoint)
			if err != nil {
				return err
			}
			options.Expiry = time.Now().Add(lifetime + time.Second - 1).Truncate(time.Second)
			guest, secret, err := user.CreateGuest(ctx, arguments[0], options)
			if err != nil {
				return err
			}
			environment.RestrictOutputFile()
			url, expiry := endpoint.Url+client.GuestPathPrefix+secret, command.FormatTime(options.Expiry)
			if printFingerprint(environment, endpoint); !environment.JSON {
				environment.PrintMessage("Guest %s expires at %s. Its URL is not shown again.", getGuestID(guest), expiry)
			}
			return environment.PrintResult(map[string]string{
				"id": getGuestID(guest), "url": url, "tag": options.Tag, "label": options.Label, "expires": expiry, "ca_file": certificatePath,
			}, names.EscapeText(url))
		})
	create.Flags().StringVar(&options.Tag, "tag", "", "the tag that the guest reads")
	create.Flags().StringVar(&options.Label, "label", "", "a note for the project's managers, such as 'reviewer 2'")
	command.AddDurationFlag(create.Flags(), &lifetime, "expires", 0, "how long the URL is valid, such as 90d")
	return create
}

func newGuestListCommand(environment *command.Environment) *cobra.Command {
	return newClientCommand(environment, "list PROJECT", "List the guests of a project that you manage", cobra.ExactArgs(1),
		func(ctx context.Context, user *client.Client, arguments []string) error {
			guests, err := user.ListGuests(ctx, arguments[0])
			for i := 0; i < len(guests) && err == nil; i++ {
				guest, id, expiry := guests[i], getGuestID(guests[i].User), command.FormatTime(guests[i].Expiry)
				text := fmt.Sprintf("%s  %-12s  until %s  by %s  %s", id, guest.Tag, guest.Expiry.UTC().Format(time.RFC3339), guest.Creator, guest.Label)
				err = environment.PrintResult(map[string]string{
					"id": id, "tag": guest.Tag, "label": guest.Label, "expires": expiry, "creator": guest.Creator,
				}, names.EscapeText(strings.TrimSpace(text)))
			}
			return err
		})
}

func newGuestRevokeCommand(environment *command.Environment) *cobra.Command {
	return newClientCommand(environment, "revoke PROJECT ID", "End a guest for good; no new request succeeds afterwards", cobra.ExactArgs(2),
		func(ctx context.Context, user *client.Client, arguments []string) error {
			id := getGuestID(arguments[1])
			if err := user.RevokeGrant(ctx, arguments[0], names.GuestPrefix+id); err != nil {
				return err
			}
			return environment.PrintResult(map[string]string{"name": arguments[0], "id": id}, names.EscapeText(arguments[0]+": revoked guest "+id))
		})
}

func newGuestPolicyCommand(environment *command.Environment, verb, summary string, policy client.GuestPolicy) *cobra.Command {
	return newClientCommand(environment, verb+" [COLLECTION]", summary, cobra.MaximumNArgs(1),
		func(ctx context.Context, user *client.Client, arguments []string) error {
			collection := strings.Join(arguments, "")
			if len(arguments) > 0 {
				if err := names.ValidateName(collection); err != nil {
					return err
				}
			}
			if err := user.SetGuestPolicy(ctx, collection, policy); err != nil {
				return err
			}
			return environment.PrintResult(map[string]any{"name": collection, "guests": policy}, cmp.Or(collection, "your site")+": guests are "+string(policy))
		})
}
