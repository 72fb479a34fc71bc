package webaccess

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/cli/command"
)

// processCredentialLifetime is the default for keys that only one program gets.
const processCredentialLifetime = 24 * time.Hour

// printProcessCredentials writes the reply of a credential_process. It has no Expiration, because a client would
// then replace its key in the middle of a download.
func printProcessCredentials(environment *command.Environment, credentials *pb.S3Credentials) error {
	reply := map[string]any{"Version": 1, "AccessKeyId": credentials.AccessKeyId, "SecretAccessKey": credentials.SecretAccessKey}
	text, err := json.Marshal(reply)
	if err != nil {
		return err
	}
	return environment.PrintResult(reply, string(text))
}

func newProfileCommand(environment *command.Environment) *cobra.Command {
	return &cobra.Command{
		Use: "profile", Short: "Print a profile for ~/.aws/config that gives each S3 program new keys", Args: cobra.NoArgs,
		RunE: func(subcommand *cobra.Command, _ []string) error {
			// Only the endpoint of these keys is used.
			var gatewayAddress string
			request := &pb.S3CredentialsRequest{LifetimeNs: int64(time.Minute)}
			credentials, certificatePath, err := issueCredentials(subcommand.Context(), environment, request, &gatewayAddress)
			if err != nil {
				return err
			}
			executable, executableErr := os.Executable()
			directory, err := filepath.Abs(environment.ProfileDirectory)
			if err := errors.Join(err, executableErr); err != nil {
				return err
			}
			lines := []string{
				"[profile fedstore]", "region = " + signingRegion, "endpoint_url = " + credentials.Endpoint.GetUrl(),
				fmt.Sprintf("credential_process = %s --profile %s s3 credentials --process --gateway %s",
					quoteWord(executable), quoteWord(directory), quoteWord(gatewayAddress)),
			}
			if certificatePath != "" {
				lines = append(lines, "ca_bundle = "+certificatePath)
			}
			text := strings.Join(lines, "\n")
			return environment.PrintResult(map[string]string{"endpoint": credentials.Endpoint.GetUrl(), "config": text}, text)
		},
	}
}
