import java.util.Scanner;
import sennit.ConflictException;
import sennit.Entry;
import sennit.NewEntry;
import sennit.OutcomeUnknownException;
import sennit.Page;
import sennit.Query;
import sennit.Reader;
import sennit.SennitClient;
import sennit.Session;

/**
 * A ledger that never overdraws. Give it a node's URL. Each line of stdin is a transfer, such as {@code t1 bank ann 100}.
 * Guards see only their own region's entries, so take money out of each account in one region only.
 */
public final class Ledger {
  record Transfer(String id, String from, String to, long amount) {
    static Transfer parse(String line) {
      String[] words = line.strip().split("\\s+");
      boolean isGood = words.length == 4 && words[3].matches("[1-9][0-9]{0,11}") && !words[1].equals(words[2]);
      return isGood ? new Transfer(words[0], words[1], words[2], Long.parseLong(words[3])) : null;
    }

    long changeTo(String account) {
      return account.equals(to) ? amount : account.equals(from) ? -amount : 0;
    }
  }

  static String pay(Session session, String line) {
    Transfer wanted = Transfer.parse(line);
    if (wanted == null) {
      return "not ID FROM TO AMOUNT";
    }
    long balance = 0;
    String place = null;
    while (true) {
      try (Reader reader = session.read(Query.of("transfers").keys(wanted.from(), wanted.to()).after(place))) {
        for (Page page : reader) {
          for (Entry entry : page.entries()) {
            Transfer transfer = Transfer.parse(entry.text());
            if (wanted.equals(transfer)) {
              return "paid";
            }
            balance += transfer == null ? 0 : transfer.changeTo(wanted.from());
          }
          place = page.bookmark();
        }
      }
      if (!wanted.from().equals("bank") && balance < wanted.amount()) {
        return "declined";
      }
      try {
        session.append(NewEntry.of("transfers", line).key(wanted.from()).key(wanted.to()).tagKeys().unlessChanged(place));
        return "paid";
      } catch (ConflictException | OutcomeUnknownException readOn) {
        // After an unknown outcome it is safe to go round too: of two attempts, the guard lets only one land.
      }
    }
  }

  public static void main(String[] nodes) {
    try (SennitClient client = SennitClient.builder(nodes).connect()) {
      client.createTopic("transfers", 8);
      Session session = client.newSession();
      for (Scanner lines = new Scanner(System.in, "UTF-8"); lines.hasNextLine(); ) {
        String line = lines.nextLine();
        System.out.println(line + ": " + pay(session, line));
      }
    }
  }
}
