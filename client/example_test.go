package client_test

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/fedstore/fedstore/client"
)

// An owner publishes a directory, shares part of it for 30 days and saves a durable copy.
func Example_share() {
	ctx := context.Background()
	owner, err := client.Open(os.Getenv("FEDSTORE_PROFILE"), client.Options{})
	if err != nil {
		log.Fatal(err)
	}
	defer owner.Close()

	if _, err := owner.Publish(ctx, "/data/survey", "survey", client.PublishOptions{Excludes: []string{"*.tmp"}}); err != nil {
		log.Fatal(err)
	}
	if _, err := owner.CreateProject(ctx, "study"); err != nil {
		log.Fatal(err)
	}
	if _, err := owner.AddFiles(ctx, "study", []client.Target{{Name: "survey", Path: "results"}}, client.ItemOptions{}); err != nil {
		log.Fatal(err)
	}
	if err := owner.AddGrant(ctx, "study", client.Grant{User: "researcher@site02", Expiry: time.Now().AddDate(0, 0, 30)}); err != nil {
		log.Fatal(err)
	}
	saved, err := owner.Protect(ctx, client.Target{Name: "study"}, client.ProtectOptions{})
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(saved.FileCount, "files saved")
}

func ExampleClient_Fetch() {
	reader, err := client.Open(os.Getenv("FEDSTORE_PROFILE"), client.Options{})
	if err != nil {
		log.Fatal(err)
	}
	defer reader.Close()

	result, err := reader.Fetch(context.Background(), client.Target{Name: "study"}, "downloads", client.FetchOptions{
		ReportFailure: func(failure client.FileFailure) { log.Printf("%q: %v", failure.Path, failure.Err) },
	})
	if client.GetErrorKind(err) == client.KindUnavailable {
		log.Print("fetch again later to resume")
	}
	fmt.Println(result.FileCount, "files complete")
}

func ExampleClient_List() {
	reader, err := client.Open(os.Getenv("FEDSTORE_PROFILE"), client.Options{})
	if err != nil {
		log.Fatal(err)
	}
	defer reader.Close()

	for entry, err := range reader.List(context.Background(), client.Target{Name: "study"}, client.ListOptions{Recursive: true}) {
		if err != nil {
			log.Fatal(err)
		}
		fmt.Printf("%q has %d bytes\n", entry.Path, entry.Size)
	}
}

func ExampleFile_WriteRange() {
	ctx := context.Background()
	reader, err := client.Open(os.Getenv("FEDSTORE_PROFILE"), client.Options{})
	if err != nil {
		log.Fatal(err)
	}
	defer reader.Close()

	file, err := reader.OpenFile(ctx, client.Target{Name: "study", Path: "survey/results/table.csv"}, client.OpenOptions{})
	if err != nil {
		log.Fatal(err)
	}
	if _, err := file.WriteRange(ctx, os.Stdout, 0, 4096); err != nil {
		log.Fatal(err)
	}
}

func ExampleParseTarget() {
	target, err := client.ParseTarget("survey:./results//2026/")
	fmt.Println(target.Name, target.Path, err)
	_, err = client.ParseTarget("survey:../secrets")
	fmt.Println(client.GetErrorKind(err) == client.KindInvalid)
	// Output:
	// survey results/2026 <nil>
	// true
}
