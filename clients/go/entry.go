package sennit

import "time"

// A Stamp names an entry in every region. It is text such as "41.1250.3.0".
type Stamp string

// A Bookmark is a reader's place. It works in any region, for the same topics and keys.
type Bookmark string

// A Header is a name and a value. A Kafka producer may leave the value nil.
type Header struct {
	Name  string
	Value []byte
}

// A TopicKey is a key of some topic.
type TopicKey struct{ Topic, Key string }

// A Record is an entry to append.
type Record struct {
	Topic string
	// Keys pick the shards. With several, the entry goes to all of them atomically. The first is the entry's own key.
	Keys []string
	// OtherKeys send the entry to other topics too, in the same atomic append.
	OtherKeys []TopicKey
	Data      []byte
	Headers   []Header

	// TagKeys tags the entry with each of its keys. With UnlessChanged, that guards them all.
	TagKeys bool
	// Tags name what the entry changes. On a topic of several shards, each must be one of its Keys.
	Tags []string
	// Guards name what the entry depends on, but does not change. The same rule holds for them.
	Guards []string
	// UnlessChanged refuses the entry if this region has appended another since the bookmark that has one of its tags or
	// guards as a key or a tag.
	UnlessChanged *Bookmark
}

func (r *Record) hasConditions() bool {
	return r.TagKeys || len(r.Tags) > 0 || len(r.Guards) > 0 || r.UnlessChanged != nil
}

// An Entry is what a read gives.
type Entry struct {
	Stamp Stamp
	// Origin is the region in which it was appended.
	Origin string
	Time   time.Time
	// Shards is a list such as "orders/4,orders/7".
	Shards string
	// Key is nil if the entry has none.
	Key     []byte
	Headers []Header
	// Data is nil only for a Kafka producer's tombstone.
	Data []byte
	// StartsAnew marks where a group's member may get the causes of entries that it already had.
	StartsAnew bool
}

// A Page is some entries in the region's order. It may have none.
type Page struct {
	Entries []Entry
	// Bookmark is the place after the last of them.
	Bookmark Bookmark
	// AtEnd says that the reader has had all that the region held when the read began.
	AtEnd bool
}
