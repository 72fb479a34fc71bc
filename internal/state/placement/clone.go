package placement

import "google.golang.org/protobuf/proto"

// Clone returns a copy of t whose charges do not change t.
func (t *Table) Clone() *Table {
	table := t.WithSites(cloneMessages(t.Sites))
	table.Usages = cloneMessages(t.Usages)
	return table
}

func cloneMessages[Message proto.Message](messages []Message) []Message {
	clones := make([]Message, len(messages))
	for i, message := range messages {
		clones[i] = proto.CloneOf(message)
	}
	return clones
}
