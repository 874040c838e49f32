package sennit;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** What a session has seen. Only a node can merge contexts, so there is one for each answer that no later request has covered. */
final class Contexts {
  /** A request may carry this many. */
  private static final int MAX_CONTEXTS = 64;

  private final Region region;
  private final Set<String> held = new LinkedHashSet<>();

  Contexts(Region region) {
    this.region = region;
  }

  List<String> forRequest() throws Failure {
    return snapshot(MAX_CONTEXTS);
  }

  /** No more than this many contexts, which cover all that the session has seen. */
  List<String> snapshot(int most) throws Failure {
    List<String> contexts;
    synchronized (this) {
      contexts = new ArrayList<>(held);
    }
    while (contexts.size() > most) {
      List<String> first = contexts.subList(0, Math.min(contexts.size(), MAX_CONTEXTS));
      String joined = join(first);
      first.clear();
      contexts.add(joined);
    }
    return contexts;
  }

  String join(List<String> contexts) throws Failure {
    String joined = region.call(new Request("GET", "/v1/contexts/join").withContexts(contexts)).context();
    replace(contexts, joined);
    return joined;
  }

  /** Takes in an answer's context, which covers those that were sent. Returns those that the next such answer will cover. */
  synchronized List<String> replace(List<String> sent, String answered) {
    if (answered == null) {
      return sent;
    }
    sent.forEach(held::remove);
    held.add(answered);
    return List.of(answered);
  }
}
