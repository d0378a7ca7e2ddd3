import java.io.File;
import org.eclipse.jgit.api.Git;
import org.eclipse.jgit.transport.RefSpec;
import org.eclipse.jgit.transport.RemoteRefUpdate;

/** A JGit client. tests/integration/other_clients.rs describes the arguments. */
public class JGitClient {
    public static void main(String[] arguments) throws Exception {
        String command = arguments[0], url = arguments[1], argument = arguments[3];
        File directory = new File(arguments[2]);
        if (command.equals("clone")) {
            var clone = Git.cloneRepository().setURI(url).setDirectory(directory);
            (argument.equals("0") ? clone : clone.setDepth(Integer.parseInt(argument))).call();
        } else if (command.equals("fetch")) {
            var fetch = Git.open(directory).fetch();
            (argument.equals("0") ? fetch : fetch.setDepth(Integer.parseInt(argument))).call();
        } else {
            var push = Git.open(directory).push().setRemote(url).setRefSpecs(new RefSpec(argument));
            for (var update : push.call().iterator().next().getRemoteUpdates()) {
                if (update.getStatus() != RemoteRefUpdate.Status.OK) {
                    throw new IllegalStateException(update.toString());
                }
            }
        }
    }
}
