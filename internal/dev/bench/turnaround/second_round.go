package turnaround

import (
	"context"
	"fmt"

	"github.com/dustin/go-humanize"

	"github.com/fedstore/fedstore/internal/dev/bench/dataset"
)

// secondProjectName pins the changed dataset, while projectName keeps the first version.
const secondProjectName = "study-2"

// SecondRound is the cost of protecting the dataset again after dataset.ApplyChurn. No total includes it.
type SecondRound struct {
	dataset.Churn
	Protect Phase `json:"protect"`
	Restore Phase `json:"restore"`
	// TrafficRatio is Protect.CrossSiteBytes over ChangedBlockBytes. It includes all background traffic.
	TrafficRatio float64 `json:"traffic_ratio"`
}

func (r *SecondRound) String() string {
	return fmt.Sprintf("second round: %d changes touched %s of blocks; protect took %.2f s and sent %.2fx of that",
		r.ChangeCount, humanize.Bytes(r.ChangedBlockBytes), r.Protect.Seconds, r.TrafficRatio)
}

// protectSecondRound changes the dataset, protects it, and grants it to the collaborator.
func (j *Job) protectSecondRound(ctx context.Context, owner string) (err error) {
	round := &SecondRound{}
	if round.Churn, err = dataset.ApplyChurn(j.DataDirectory, j.Seed); err != nil {
		return err
	}
	round.Protect, err = j.measurePhase(ctx, "protect2", owner, &struct{}{}, []string{"protect", collectionName + ":"})
	if err != nil {
		return err
	}
	round.TrafficRatio = float64(round.Protect.CrossSiteBytes) / float64(max(1, round.ChangedBlockBytes))
	j.result.SecondRound = round
	_, err = j.measurePhase(ctx, "grant2", owner, &struct{}{}, j.listGrantCommands(secondProjectName)...)
	return err
}
