// Command churn changes 1% of a generated dataset, as the second round of `fedstore bench turnaround` does.
// It prints the size of the changed blocks in bytes.
package main

import (
	"fmt"
	"log"
	"math/rand/v2"
	"os"

	"github.com/fedstore/fedstore/internal/dev/bench/dataset"
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: churn DIRECTORY; it overwrites and deletes files there")
	}
	churn, err := dataset.ApplyChurn(os.Args[1], rand.Uint64())
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(churn.ChangedBlockBytes)
}
