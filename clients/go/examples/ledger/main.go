// A ledger that never overdraws. Give it a node's URL. Each line of stdin is a transfer, such as `t1 bank ann 100`.
// Guards see only their own region's entries, so take money out of each account in one region only.
package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"log"
	"os"

	"sennit"
)

type transfer struct {
	id, from, to string
	amount       int64
}

func parse(line string) (t transfer, ok bool) {
	_, err := fmt.Sscanf(line+"\n", "%s %s %s %d\n", &t.id, &t.from, &t.to, &t.amount)
	if err != nil || t.amount <= 0 || t.amount >= 1e12 || t.from == t.to {
		return transfer{}, false
	}
	return t, true
}

func pay(ctx context.Context, session *sennit.Session, line string) (string, error) {
	wanted, ok := parse(line)
	if !ok {
		return "not ID FROM TO AMOUNT", nil
	}
	keys := []string{wanted.from, wanted.to}
	var balance int64
	var place sennit.Bookmark
	for {
		for page, err := range session.Read(ctx, sennit.Query{Topics: []string{"transfers"}, Keys: keys, After: place}) {
			if err != nil {
				return "", err
			}
			for _, entry := range page.Entries {
				switch t, _ := parse(string(entry.Data)); {
				case t == wanted:
					return "paid", nil
				case t.from == wanted.from:
					balance -= t.amount
				case t.to == wanted.from:
					balance += t.amount
				}
			}
			place = page.Bookmark
		}
		if wanted.from != "bank" && balance < wanted.amount {
			return "declined", nil
		}
		record := sennit.Record{Topic: "transfers", Keys: keys, Data: []byte(line), TagKeys: true, UnlessChanged: &place}
		// After an unknown outcome it is safe to go round too: of two attempts, the guard lets only one land.
		if _, err := session.Append(ctx, record); !errors.Is(err, sennit.ErrConflict) && !errors.Is(err, sennit.ErrOutcomeUnknown) {
			return "paid", err
		}
	}
}

func main() {
	ctx := context.Background()
	client, err := sennit.Connect(ctx, sennit.Config{Nodes: os.Args[1:]})
	if err != nil {
		log.Fatal(err)
	}
	if err := client.CreateTopic(ctx, "transfers", 8); err != nil {
		log.Fatal(err)
	}
	session := client.NewSession()
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		verdict, err := pay(ctx, session, lines.Text())
		if err != nil {
			log.Fatal(err)
		}
		fmt.Printf("%s: %s\n", lines.Text(), verdict)
	}
}
