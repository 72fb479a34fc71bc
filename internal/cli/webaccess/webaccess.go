// Package webaccess has the commands that let S3 clients and browsers act as the profile's owner, and that admit guests.
package webaccess

import (
	"context"
	"crypto/sha256"
	"encoding/pem"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/cli/command"
	"github.com/fedstore/fedstore/internal/network/enrollment"
	"github.com/fedstore/fedstore/internal/network/profile"
	"github.com/fedstore/fedstore/internal/network/transport"
)

const (
	defaultCredentialLifetime = 30 * 24 * time.Hour
	// Without a region, or in an old one, version 1 of the AWS CLI presigns with Signature Version 2.
	signingRegion = "fedstore"
	// webRouteTimeout is the delay that a firewall which drops packets causes for each gateway behind it.
	webRouteTimeout = 3 * time.Second
)

// AddCommands adds the commands to root.
func AddCommands(root *cobra.Command, environment *command.Environment) {
	command.GetGroup(root, "s3", "Read projects and collections with S3 clients").
		AddCommand(newCredentialsCommand(environment), newProfileCommand(environment))
	root.AddCommand(newConsoleCommand(environment))
	addGuestCommands(root, environment)
}

func newCredentialsCommand(environment *command.Environment) *cobra.Command {
	subcommand := &cobra.Command{Use: "credentials", Short: "Print the endpoint and new keys for read-only S3 access", Args: cobra.NoArgs}
	var lifetime time.Duration
	command.AddDurationFlag(subcommand.Flags(), &lifetime, "expires", defaultCredentialLifetime, "how long the keys are valid, at most 90d")
	isForProcess := subcommand.Flags().Bool("process", false, "answer as a credential_process, by default with keys for 1d")
	gatewayAddress := subcommand.Flags().String("gateway", "", "ask only the gateway at `HOST:PORT`, since keys work only at their issuer")
	subcommand.RunE = func(*cobra.Command, []string) error {
		if *isForProcess && !subcommand.Flags().Changed("expires") {
			lifetime = processCredentialLifetime
		}
		request := &pb.S3CredentialsRequest{LifetimeNs: int64(lifetime), IsForProcess: *isForProcess}
		credentials, certificatePath, err := issueCredentials(subcommand.Context(), environment, request, gatewayAddress)
		if err != nil {
			return err
		}
		environment.RestrictOutputFile()
		if *isForProcess {
			return printProcessCredentials(environment, credentials)
		}
		expiry := formatTime(credentials.ExpiresNs)
		lines := []string{
			"# Valid until " + expiry,
			formatExport("AWS_ENDPOINT_URL", credentials.Endpoint.GetUrl()),
			formatExport("AWS_ACCESS_KEY_ID", credentials.AccessKeyId),
			formatExport("AWS_SECRET_ACCESS_KEY", credentials.SecretAccessKey),
			formatExport("AWS_DEFAULT_REGION", signingRegion),
		}
		if certificatePath != "" {
			lines = append(lines, formatExport("AWS_CA_BUNDLE", certificatePath))
		}
		return environment.PrintResult(map[string]string{
			"endpoint": credentials.Endpoint.GetUrl(), "access_key_id": credentials.AccessKeyId, "secret_access_key": credentials.SecretAccessKey,
			"ca_file": certificatePath, "expires": expiry,
		}, strings.Join(lines, "\n"))
	}
	return subcommand
}

// issueCredentials also returns the result of saveCertificate. gatewayAddress is that of callGateway.
func issueCredentials(
	ctx context.Context, environment *command.Environment, request *pb.S3CredentialsRequest, gatewayAddress *string,
) (_ *pb.S3Credentials, certificatePath string, _ error) {
	credentials, err := callGateway(ctx, environment, gatewayAddress, func(ctx context.Context, gateway pb.WebAccessClient) (*pb.S3Credentials, error) {
		return gateway.IssueS3Credentials(ctx, request)
	})
	if err == nil {
		certificatePath, err = saveCertificate(environment, credentials.Endpoint)
	}
	return credentials, certificatePath, err
}

func newConsoleCommand(environment *command.Environment) *cobra.Command {
	return &cobra.Command{
		Use: "console", Short: "Print a single-use link that signs a browser in to the web console", Args: cobra.NoArgs,
		RunE: func(subcommand *cobra.Command, _ []string) error {
			link, err := callGateway(subcommand.Context(), environment, new(""), func(ctx context.Context, gateway pb.WebAccessClient) (*pb.ConsoleLink, error) {
				return gateway.IssueConsoleLink(ctx, &pb.Empty{})
			})
			if err != nil {
				return err
			}
			certificatePath, err := saveCertificate(environment, link.Endpoint)
			if err != nil {
				return err
			}
			printFingerprint(environment, link.Endpoint)
			return environment.PrintResult(map[string]string{"url": link.Url, "ca_file": certificatePath, "expires": formatTime(link.ExpiresNs)}, names.EscapeText(link.Url))
		},
	}
}

func printFingerprint(environment *command.Environment, endpoint *pb.WebEndpoint) {
	if block, _ := pem.Decode(endpoint.GetCertificatePem()); block != nil && !environment.JSON {
		environment.PrintMessage("The gateway's certificate is self-signed. Its SHA-256 fingerprint is %x.", sha256.Sum256(block.Bytes))
	}
}

// callGateway calls the gateway at *gatewayAddress or, if that is empty, the first that it reaches, whose address it stores there.
func callGateway[Response any](
	ctx context.Context, environment *command.Environment, gatewayAddress *string, call func(context.Context, pb.WebAccessClient) (*Response, error),
) (*Response, error) {
	opened, err := environment.OpenProfile()
	if err != nil {
		return nil, err
	}
	defer opened.Close()
	ctx, cancel := environment.WithTimeout(ctx)
	defer cancel()
	// The cached registry may list a gateway that has been revoked since.
	if err := opened.Core.RefreshRegistry(ctx); err != nil {
		return nil, err
	}
	required, listed := *gatewayAddress, opened.Trust.GetSite(opened.Principal.Site).GetGatewayAddresses()
	if required != "" && !slices.Contains(listed, required) {
		return nil, errcode.New(errcode.Invalid, "--gateway %q is not among the site's gateways %q; 'fedstore s3 profile' prints a current profile", required, listed)
	}
	checkGateway := func(gateway transport.Target) error {
		if required != "" && gateway.Address != required {
			return enrollment.ErrSkipGateway
		}
		*gatewayAddress = gateway.Address
		return checkWebRoute(ctx, opened, gateway)
	}
	return enrollment.CallSelectedGateway(ctx, opened.Dialer, opened.Trust, opened.Principal.Site, checkGateway, pb.NewWebAccessClient,
		func(gateway pb.WebAccessClient) (*Response, error) { return call(ctx, gateway) })
}

// checkWebRoute fails if only a gateway on port 443 leads to gateway, since that forwards no browser or S3 client.
func checkWebRoute(ctx context.Context, opened *profile.Profile, gateway transport.Target) error {
	isForwarder := func(address string) bool { return strings.HasSuffix(address, ":443") }
	if isForwarder(gateway.Address) || !slices.ContainsFunc(opened.Trust.GetSite(gateway.Peer.Site).GetGatewayAddresses(), isForwarder) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, webRouteTimeout)
	defer cancel()
	anonymous := transport.NewDialer(nil, opened.Trust, opened.Dialer.GetProxy()) // No gateway forwards it.
	defer anonymous.Close()
	return anonymous.CheckAddress(ctx, gateway)
}

// saveCertificate saves the endpoint's self-signed certificate and returns its path,
// or "" if it has none. The name depends on the content, because each gateway has its own.
func saveCertificate(environment *command.Environment, endpoint *pb.WebEndpoint) (string, error) {
	if len(endpoint.GetCertificatePem()) == 0 {
		return "", nil
	}
	digest := sha256.Sum256(endpoint.CertificatePem)
	name := fmt.Sprintf("gateway-%x.pem", digest[:4])
	return profile.SavePublicFile(environment.ProfileDirectory, name, endpoint.CertificatePem)
}

func formatExport(name, value string) string { return "export " + name + "=" + quoteWord(value) }

// quoteWord returns value as one word of a POSIX shell.
func quoteWord(value string) string {
	return "'" + strings.ReplaceAll(names.EscapeText(value), "'", `'\''`) + "'"
}

func formatTime(unixNanos int64) string { return time.Unix(0, unixNanos).UTC().Format(time.RFC3339) }
